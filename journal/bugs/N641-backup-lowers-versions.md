# N641: a backup can lower the versions of results

**State.** Open.

**Found by.** A model that listed the known bugs of release 0.5.0.

**How it showed.** A backup of an experiment that is 100 days old is put back with the archive away. Terms are used again, so running viewers stay
stale.

**Cause.** Terms keep pace with the experiment's age only as far as versions stay exact in a browser (`control/lease.py`).

**Fix.** None was attempted in this round. An id for each opening would need every client to know it, and those of 0.5.0 do not.

**Test.** `tests/control/test_forgotten_runs.py`, `test_a_backup_of_an_experiment_that_is_a_hundred_days_old_uses_no_term_again`, an expected failure.
