# N1059: A tune of two knobs took both to move the ring

**State.** Open.

**Found by.** A model that had not written the code.

**How it showed.** Three tunes of `jet_um` and `dilution` left 7, 7 and 25% of the best yield. One said that it had found the best setting.

**Cause.** The fit gave ring and yield the same width along every alignment knob. A ring that is flat along the dilution made the yield's
fit flat too.

**Fix.** Each guess of the fit says whether the ring follows both knobs or either alone, and 3% draw that anew at each step. In a model,
tunes that left under 70% fell from 18 in 20 to 6 in 100. Without drawing anew, they were at least 12 in 100.

**Test.** `tests/verdicts/test_tune_two_knobs.py` has a test of that share, which the old fit misses by far, and an expected failure for the
rest.

The finder's case passed on real processes, before the drawing anew was added.

**Cost.** None.

**Rank.** 1. Left to try: told that only the first knob moves the ring, the fit failed in none of 20.
