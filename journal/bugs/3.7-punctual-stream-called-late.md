# A punctual stream was called late every 4.5 minutes

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** A `late` transition ended the epoch after 270 s.

**Cause.** The believed offset rose with the allowed drift, and the real one did not, until they were 55 ms apart.

**Fix.** The belief follows the promptest offset in both directions, at the pace of the drift.

**Test.** `tests/adapters/test_dectris_lateness.py`.

**Cost.** None.
