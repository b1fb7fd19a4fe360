# N246: a backup used terms again, so the versions of results fell

- **Found by** a developer, which is a model, by reading. A test in virtual time then showed it.
- **How it showed:** A backup that was put back with the archive away went on with the terms of the past that it had forgotten. Versions follow from terms, so a viewer that kept running took every new result for an old one, and stayed stale.
- **Cause:** An opening of the store skipped only to the next block of terms above those that it knew of.
- **Fix:** When no edge node has been running, it skips a block for every 10 s since the last known opening, much as run numbers leap.
- **Test:** `test_a_backup_uses_no_term_again_so_the_versions_of_results_go_on_rising`, in `tests/control/test_forgotten_runs.py`.
- **Cost:** Larger terms and versions. The leaps end about three months into an experiment, where versions would cease to be exact in a browser, and there is none from a copy of 0.3.0 or earlier, which has no date. Viewers must then be restarted after a restore.
- **Test of what is left:** `test_an_undated_backup_uses_no_term_again` and the next, which are expected failures. The first leaves out the date, and does not use a folder of 0.3.0.
