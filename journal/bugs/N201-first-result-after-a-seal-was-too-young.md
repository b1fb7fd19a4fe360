# N201: the first result after a restart of the store was shown too young

- **Found by** a model that tested the core on real processes, and had not written the code.
- **How it showed:** The store was restarted, and the ledger's first commit was delayed by 1.8 s. That result was shown fresh, with an age of 0.15 s.
- **Cause:** A read that finds an older result proves that the next but one is computed later. A read that found none, since the store had lost it, passed for that.
- **Fix:** A read that finds no result, or an older one than was shown, bounds no age.
- **Test:** `test_a_late_result_is_stale_though_the_store_has_lost_the_one_before` in `tests/api/test_feed.py`.
- **Cost:** The first result after a restart of the store is usually stale. The first of a new cluster is shown one commit later.
