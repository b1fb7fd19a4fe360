# Waiting records got the window of raw frames

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** After an outage of 30 s the nodes came back with an edited mask, and 3,532 of 3,750 records were
dropped at once.

**Cause.** While the lane fetched the new reducer, its whole queue counted as raw, and what was near the end of that
window was dropped.

**Fix.** The queue keeps the records' window for as long as it holds any, and nothing is dropped before its own window
has passed.

**Test.** `tests/edge/test_settings_of_capture.py`.

**Cost.** None.
