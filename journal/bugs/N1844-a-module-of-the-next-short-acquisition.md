# N1844: a frame got one module from the next short acquisition

**State.** Fixed.

**Found by.** A model that tested the joiner on real processes.

**How it showed.** A module missed an acquisition of five blanks, and the next followed after 0.1 s. Up to all blanks were stored as hits, without a warning.

**Cause.** Any two ports without a backlog were taken to send one acquisition, which overruled their counts of acquisitions.

**Fix.** Once either has ended, that also takes arrivals within 50 ms, or 0.4 s in which both were sending.

**Test.** `test_ports_with_unlike_delays_or_clocks_get_back_in_step` in `tests/adapters/test_jungfrau_faults.py`, which failed before. The finder's script passes in its three variants.

**Cost.** A port that has lost count, and is over 50 ms late, may be masked until a longer acquisition.

**Rank.** 2

**Since then.** The rules that used times of arrival are gone: see [joining by numbers and ids](../jungfrau-joining.md).
