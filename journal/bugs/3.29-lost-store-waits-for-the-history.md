# After a lost store, no result came until the whole history was read

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** With the store and every ledger wiped, the first new result came only after the last stored batch.

**Cause.** A head names a list of epochs without a hole, whose counts never fall. With every published result gone, only
the whole history said what viewers may have seen of the earlier epochs.

**Fix.** Once there are 5,000 batches, the active ledger saves the results and windows that have changed, and their `Progress`, to the two-copy log every
30 s (`ledger/saved_results.py`). A ledger that finds no progress in the store takes the fullest copy for its floor. The store then looks like one that has
stepped back, which `History.covers_forgotten` handles. A copy is used only if the edge nodes hold every batch behind it and the map has every frame of it,
which need not be so after a recovery from the archive.

In the case, the first result came after 1.1 s of a reading of 2.9 s.

**Test.** `tests/ledger/test_lost_store.py`.

**Cost.** A new record, `results-1`, which earlier releases read as an empty pledge. It takes a few kB every 30 s while frames come, and all results once
in each tenure. Every restore of the store reads past these records.

**Backfill of an old epoch.** The first result still waited until the history was read back to the oldest record that the copy lacks. A viewer may have seen that record, so its window must be
counted again, but the windows in between need not be. `ledger/news.py` lists the windows that such records touch, and the ledger finds their batches through the edge nodes' frame index. That also fixes
[N480](N480-very-late-batches-hid-others.md).
At first the index named whole blocks of 64 batches, and the test passed only because it patched that to 4. Unpatched it took 12.4 s against its limit of 3.
Now each span also holds two bytes for each batch: the first and the last 256th of the span that it reaches. A range gets its own batches and about one more at each end.
One span a batch would be exact, but 64 times the size and not 4, and backfill makes most files of the index part of every search. Files of 0.4.0 are read as they are.
After an upgrade from 0.2, the first result waits until the edge nodes have made that index.

**What is left.** The verdict of an epoch that has been open for over 90 s stands still during any reading, as the manual says: it rests on all of that epoch.
