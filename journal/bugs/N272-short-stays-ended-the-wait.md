# The short stays of a trial erased the memory of upsets

**Found by.** A model that tested verdicts, as a lead. The model that fixed it confirmed it in virtual time.

**How it showed.** After 30 stays of 2 s, an upset of 3 s that the shift had shown was called again.

**Cause.** A stay that ended before the upset did counted as a jump that had lasted, and each stay faded the score.

**Fix.** A stay that is shorter than the wait is not scored, and fades the score only by its length.

**Test.** `tests/verdicts/test_reversals.py::test_the_short_stays_of_a_trial_do_not_end_the_wait`. It was not run on real processes.

**Cost.** With only such stays, the wait lasts for about six minutes, and not for 17 moves.
