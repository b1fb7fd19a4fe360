# A verdict was never updated across an empty epoch

**Found by.** A model that had not written the code, in the tests of 0.3.0.

**How it showed.** After a move between two series and a `reindex` of the earlier setting, the later one stayed "Better"
with a yield of 10% against 40%.

**Cause.** The verdict took the last steady epoch with frames as its reference. The judge, the scheduler, the hutch and
the tags each took the last steady epoch, so they updated, sampled and learned from the empty one.

**Fix.** `History.reference_of` is the only definition, and `judged_against` its inverse. Whether an epoch has frames
comes from its counts, not from evidence that a new indexing version discards.

**Test.** `tests/ledger/test_empty_epochs.py`.

**Cost.** A checkpoint's span has one more field. Those of 0.3.0 open unchanged.
