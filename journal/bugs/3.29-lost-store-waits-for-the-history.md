# After a lost store, no result comes until the whole history is read

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** With the store and every ledger wiped, the first new result came only after the last stored batch.

**Cause.** A head names a list of epochs without a hole, whose counts never fall. With every published result gone, only
the whole history says what viewers may have seen of the earlier epochs.

**Fix.** None, and none was tried. It needs the published results in the two-copy log, or an API that can serve the
current epoch while it refuses the earlier ones. Results are marked stale meanwhile, so it costs time and no right answer.

The smallest design that was found saves changed results and their `Progress` to that log now and then, so that a lost store looks like one that was rolled back,
which `History.covers_forgotten` handles. It needs a new stored format, and every restore of the store would read those records too. It was not built.

**Test.** An expected failure in `tests/ledger/test_lost_store.py`.
