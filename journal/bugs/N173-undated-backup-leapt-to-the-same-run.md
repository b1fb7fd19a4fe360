# N173: A backup from before the upgrade leapt to the same run twice

**Found by** a model, on real processes.

**How it showed.** The upgraded hutch went on with run 864002. A backup from 0.3.0 was put back, and did so too: 89 hits taken, 571 shown.

**Cause.** Entries of 0.3.0 have no date, and the leap was then a constant.

**Fix.** Without a date, the leap grows with the wall clock all the same, by ten a second, in a cycle of 100 days. A fixed origin would have used up the numbers within seven years.

**Test.** `test_two_starts_from_one_undated_backup_share_no_run` in `tests/control/test_forgotten_runs.py`.

**Cost.** The first run after an upgrade has a number of up to 88 million. If the cycle ends between two starts from one undated backup, the second lands below the first, by ten for each second that
they lack to 100 days. It is lifted above the first at its next cold start after the archive has given that past back.
