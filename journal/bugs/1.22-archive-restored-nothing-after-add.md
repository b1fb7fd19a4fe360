# After an `add`, the archive restored nothing

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** With every hutch disk lost, the added node could not start, and the archive waited for it for ever.

**Cause.** It sent nothing back until every edge node on its list answered.

**Fix.** After 10 s it goes on without those that no archive node reaches. A copy too many costs only rows and peaks.

**Test.** `tests/archive/test_trust.py`.

**Cost.** None.
