# N1065: a tail that was held up got a second run

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the fix of N1035, which had caused it, on real processes.

**How it showed.** A queue of 0.3 s drained at 1.5 times the frame rate. 150 shots gave 237 captured, and ten counted under a later setting.

**Cause.** A short tail passed for live unless it came twice as fast as it was taken.

**Fix.** It must pass the test that the joiner uses elsewhere: over 0.05 s of frames, within a tenth of their pace.

**Test.** `test_a_tail_that_was_held_up_and_drains_slowly_stays_in_its_run` in `tests/adapters/test_jungfrau_acquisitions.py`.

**Cost.** N1035 is cured only for tails of over 0.05 s, no longer from two frames on.

**Since then.** The rules that used times of arrival are gone: see [joining by numbers and ids](../jungfrau-joining.md).
