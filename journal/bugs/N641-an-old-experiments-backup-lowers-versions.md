# N641: a backup of an old experiment lowers the versions of results

**State.** Fixed, within the limit at the end.

**Found by.** A model, as what was left of N246.

**How it showed.** A backup is put back with the archive away, and running viewers stay stale. It takes an experiment of three months, a backup of 0.2.2,
or a restart of the store seconds before.

**Cause.** Versions follow from terms. Terms leap with the experiment's age, but no further than keeps a version exact in a browser.

**Fix.** In part. After three months, terms stood still, so any restore could lower versions. They now go on at 10 a second, for nearly three more years.

**What is left.** Each restart of the store skips 10,000 terms, which that pace needs 17 minutes to make up. A restore within that time still lowers versions, as does
a backup of 0.2.2. An id of each cold start in every result would cure it, but viewers that follow the manual of 0.5.0 would not heed it.

**Test.** `tests/control/test_forgotten_runs.py`: `test_nor_does_such_a_backup_that_is_put_back_a_day_later` fails without the fix.
`test_a_backup_of_an_experiment_that_is_a_hundred_days_old_uses_no_term_again` is an expected failure. Both are in virtual time.

**Cost.** None.

**Last fix.** A backup that is put back as files is now [noticed](../noticing-a-restored-backup.md), and the store waits for the archive. The terms go on from those that it knows.
What is said to be left above now holds only for a rolled-back snapshot of a block device, a backup from before 0.7, or a cluster without an archive. The expected failure stands for that.

**Test of that.** `control/copied_folders::a_backup_of_an_experiment_that_is_a_hundred_days_old_uses_no_term_again`, which fails without the fix.
