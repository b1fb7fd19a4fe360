# N1152: a port that was a little late stayed masked

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested the fix of N701, which had caused it, on real processes.

**How it showed.** A receiver that was always 80 ms late missed one acquisition. All 600 later frames were stored without its pixels.

**Cause.** A port that had lost count took over the others' only if it came within 50 ms of them.

**Fix.** It does so whenever neither shows a backlog. On 6,000 seeded stories, no more shots were mixed.

**Test.** `test_a_port_that_is_always_a_little_late_is_joined_though_it_has_lost_count` in `tests/adapters/test_jungfrau_acquisitions.py`, which failed before. The tester's script passes.

**Cost.** None.

**Since then.** The rules that used times of arrival are gone: see [joining by numbers and ids](../jungfrau-joining.md).
