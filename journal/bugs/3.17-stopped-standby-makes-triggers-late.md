# A stopped standby made punctual triggers late

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** Half of the triggers ended the epoch.

**Cause.** When ids were skipped and any receiver was silent, the skipped images were taken to have lain with it. A stopped one is silent for good.

**Fix.** The count waits a moment for the skipped image, and goes by its timestamp. Silent receivers do not enter into it.

**Test.** `tests/adapters/test_dectris_lateness.py`.

**Cost.** None.
