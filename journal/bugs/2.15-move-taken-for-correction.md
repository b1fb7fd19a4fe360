# 2.15: a small move was taken for a correction

**Found by.** A model, in the outside tests of 0.3.0.

**How it showed.** An epoch taken at 100 mm was exported at 104.

**Cause.** A steered file's distance that differed by under 5% was taken to correct the epoch before.

**Fix.** Any difference is rejected, with the two commands that say which it was.

**Test.** `tests/control/test_corrections.py`. Its test that such a file corrects the distance unasked is replaced by
one that it does so for named epochs.

**Cost.** None.
