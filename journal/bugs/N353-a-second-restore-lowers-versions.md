# N353: a second restore lowers the versions of results

- **Found by** a model that tested on real processes.
- **How it showed:** With no archive, a backup was made, the store restarted 60 s later, and a second backup was made. The older one was put back, and then the newer.
  Versions fell, and a running viewer stayed stale, in 3 of 3 runs. Without the restart they rose. Two restores under 10 s apart also use terms again.
- **Cause:** Terms leap by the time since the store was last opened. An ordinary restart renews that date without a leap, so the newer backup leaps less far than the older one did.
- **Fix:** Open. No fix was tried.
- **Test:** `test_a_newer_backup_that_is_put_back_after_an_older_one_uses_no_term_again` in `tests/control/test_forgotten_runs.py`. It is an expected failure with the restart, and passes without.
  It does not cover restores under 10 s apart.
