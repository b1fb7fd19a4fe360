# Hits that were saved late hid a silent centre

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** `remote.stale` stayed false with the last worker dead.

**Cause.** The search for the oldest waiting hit passed slices without hits once and for all.

**Fix.** It looks again at every slice since the newest answer.

**Test.** `tests/ledger/test_freshness.py`.

**Cost.** One scan of at most 2,400 slices a commit.
