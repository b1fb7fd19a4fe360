# N353: a second restore lowers the versions of results

- **Found by** a model that tested on real processes.
- **How it showed:** With no archive, a backup was made, the store restarted 60 s later, and a second backup was made. The older one was put back, and then the newer.
  Versions fell, and a running viewer stayed stale, in 3 of 3 runs. Without the restart they rose. Two restores under 10 s apart also use terms again.
- **Cause:** Terms leap by the time since the store was last opened. An ordinary restart renews that date without a leap, so the newer backup leaps less far than the older one did.
- **Fix:** Every opening now begins its terms at 1,000 for each second of the experiment's age, or 10,000 above the highest known if that is more. The age counts from the earliest date in the witness,
  which all backups share. For a copy of 0.3.0 that is the clock time of its first steady epoch. The rule no longer asks whether the hutch may have forgotten anything.
- **Test:** `test_a_newer_backup_that_is_put_back_after_an_older_one_uses_no_term_again` in `tests/control/test_forgotten_runs.py`. The next covers restores that are 4 s apart.
  On real processes, versions rose through three restores of two backups.
- **Cost:** Terms and versions now also leap at an ordinary restart of the store. A restore still uses terms again within 10 s for each restart that the forgotten past made just before it.
