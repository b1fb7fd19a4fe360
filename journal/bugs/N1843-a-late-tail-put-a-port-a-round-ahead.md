# N1843: the late tail of one port cost a second of all frames

**State.** Fixed.

**Found by.** A model, in one of 2,000 seeded stories with one fault. It was never released.

**How it showed.** One of four ports woke, and sent an old acquisition's last two frames just as the others sent the same numbers of a later one. The first 51 frames of the next were lost.

**Cause.** Those two frames passed for being in step, so the port went a round ahead. The sound ports were then doubted for a second.

**Fix.** Parts that follow a jump of the timestamps must show a live pace, or the same count of acquisitions.

**Test.** Seed 10168 in `tests/adapters/test_jungfrau_faults.py`, which failed before. It needs a coincidence within 50 ms, and was not run on real processes.

**Cost.** None.

**Rank.** 2

**Since then.** The rules that used times of arrival are gone: see [joining by numbers and ids](../jungfrau-joining.md).
