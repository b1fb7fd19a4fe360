# N246: a backup used terms again, so the versions of results fell

- **Found by** a developer, which is a model, by reading. A test in virtual time then showed it.
- **How it showed:** A backup that was put back with the archive away went on with the terms of the past that it had forgotten. Versions follow from terms, so a viewer that kept running took every new result for an old one, and stayed stale.
- **Cause:** An opening of the store skipped only to the next block of terms above those that it knew of.
- **Fix:** When no edge node has been running, it skips a block for every 10 s since the last known opening, much as run numbers leap.
- **Test:** `test_a_backup_uses_no_term_again_so_the_versions_of_results_go_on_rising`, in `tests/control/test_forgotten_runs.py`.
- **Later:** [N353](N353-a-second-restore-lowers-versions.md) replaced that rule with one that goes by the experiment's age. It also cures copies of 0.3.0, which `test_an_undated_backup_uses_no_term_again` shows.
- **Cost:** Larger terms and versions.
- **What is left:** The leaps end about three months into an experiment, where versions would cease to be exact in a browser. Viewers must then be restarted after a restore.
  `test_a_backup_of_an_experiment_that_is_a_hundred_days_old_uses_no_term_again` is an expected failure. A copy of 0.2.2 has no clock times, so its age counts from its first start under a later release.
- **Rejected, on paper:** Giving later terms fewer versions each. Watermarks' beats follow from terms too, and would have to shrink as well to fit 64 bits. After some hours of one tenure,
  the next agent would then use the beats of its predecessor's uncommitted watermarks. A slower clock fails too, since each restart of the store would then run an hour ahead of it.
- **Tried, and reverted:** 10 terms a second after three months, which would last three years. The test still failed, by 9,601 terms, since one restart of the store skips 10,000.
