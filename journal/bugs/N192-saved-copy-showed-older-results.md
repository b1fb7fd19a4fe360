# N192: the saved copy of the results showed older ones

- **Found by** a model that reviewed the fix of 3.29 on real processes, and had not written it.
- **How it showed:** The store and the only ledger lost their disks 6 s after a `reindex`. For under a second, an epoch showed indexing version 0 again, and others went from `final` to `closed`.
- **Cause:** The copy is up to 30 s old, and only the counts were held back until they had caught up.
- **Fix, in part:** A copy is used only if its indexing versions are the map's. Otherwise the whole history is read first, as before 3.29.
- **Test:** `test_a_copy_from_before_a_reindexing_is_not_used`, in `tests/ledger/test_lost_store.py`.
- **Cost:** The first result after such a loss is slow again if a reindexing was under way at the last copy.

## The rest: `final` showed `closed` again

- **How it showed:** On real processes with 25,000 batches, 13 of 94 final epochs showed `closed` after the loss.
- **Cause:** The ledger publishes long before it has read an epoch whole, which it needs in order to call it final.
- **Fix:** In a history of over 5,000 batches, a result is saved in the two-copy log before it is shown as final (`ledger/final_results.py`). After a loss it is
  recalled if it fits the map and its batches are held. With no usable copy, the first result waits until every epoch is judged, and not only read. The same case
  then had none of 76 go back.
- **Rejected:** Waiting until those epochs are read would wait for the whole history, since epochs are judged oldest first. Calling them final by their
  counts alone would show a final result with an old verdict, or none.
- **Test:** `test_an_epoch_that_became_final_after_the_last_copy_stays_final`, in the same file.
- **Cost:** A new record, `final-1`, which earlier releases read as an empty pledge: one result for each epoch. In such a history `final` comes up to 0.3 s later, and only
  while two edge nodes can save. A late frame makes a final epoch `closed` for that moment.
