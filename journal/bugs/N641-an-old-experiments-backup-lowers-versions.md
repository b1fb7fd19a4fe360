# N641: a backup of an old experiment lowers the versions of results

**State.** Open.

**Found by.** A model, as what was left of N246.

**How it showed.** A backup is put back with the archive away, and running viewers stay stale. It takes an experiment of three months, a backup of 0.2.2,
or a restart of the store seconds before.

**Cause.** Versions follow from terms. Terms leap with the experiment's age, but no further than keeps a version exact in a browser.

**Fix.** None was tried anew. N246 records that slower terms failed. An id of each cold start in every result, on which viewers begin afresh, would cure it.
That changes the agent, the results and every client, and viewers that follow the manual of 0.5.0 would not heed it.

**Test.** `tests/control/test_forgotten_runs.py`, `test_a_backup_of_an_experiment_that_is_a_hundred_days_old_uses_no_term_again`, is an expected failure.
