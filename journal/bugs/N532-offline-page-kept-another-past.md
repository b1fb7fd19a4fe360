# N532: a page that was offline kept the epochs that a backup had undone

- **Found by** a model that reviewed the fix of N421 on real processes, and had not written it.
- **How it showed:** The page came back after the restored cluster had passed its last epoch. It listed both pasts, and Use gave the wrong setting.
- **Cause:** It noticed a restore only by a falling epoch.
- **Fix:** Before a new epoch joins its list, the page checks that the cluster still has the newest one there. Otherwise it loads again.
- **Test:** `test_a_page_that_was_offline_drops_the_epochs_that_a_backup_has_undone` in `tests/api/test_new_cluster.py`. The original case ran again on real processes.
- **Cost:** One more request from each page for each steady epoch.
