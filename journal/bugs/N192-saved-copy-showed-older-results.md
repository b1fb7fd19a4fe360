# N192: the saved copy of the results showed older ones

- **Found by** a model that reviewed the fix of 3.29 on real processes, and had not written it.
- **How it showed:** The store and the only ledger lost their disks 6 s after a `reindex`. For under a second, an epoch showed indexing version 0 again, and others went from `final` to `closed`.
- **Cause:** The copy is up to 30 s old, and only the counts were held back until they had caught up.
- **Fix, in part:** A copy is used only if its indexing versions are the map's. Otherwise the whole history is read first, as before 3.29.
- **Test:** `test_a_copy_from_before_a_reindexing_is_not_used`, in `tests/ledger/test_lost_store.py`.
- **Cost:** The first result after such a loss is slow again if a reindexing was under way at the last copy.
- **Left:** An epoch that became `final` after the last copy shows `closed` for a moment. No fix was tried. `test_an_epoch_that_became_final_after_the_last_copy_stays_final` is an expected failure.
