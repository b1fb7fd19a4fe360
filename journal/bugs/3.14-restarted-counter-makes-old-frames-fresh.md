# A restarted counter made old frames fresh

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** Frames 10 s old had an `age_s` of 0.1 at the next arming.

**Cause.** A reading that no longer listed the series still vouched that its count had not been passed.

**Fix.** Only a reading that lists the series renews the watermark's `lag_s`.

**Test.** `tests/control/test_counter_glitches.py`.

**Cost.** None.
