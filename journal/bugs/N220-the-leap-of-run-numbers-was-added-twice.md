# N220: the leap of run numbers was added twice

- **Found by** a model that tested the operator's tools on real processes.
- **How it showed:** A start that wrote no entry, or a second agent's attempt, doubled the leap. A backup then landed below the forgotten runs, and its next restart lifted it into them: 38 runs were used twice.
- **Cause:** The leap began at the newest floor, but counted the time since the last entry, which that floor already held.
- **Fix:** A floor is noted with the time of its leap. The newest run and each floor above it leap from their own dates, and the highest counts. So a floor of another past lifts the hutch above all that this past can have used.
- **Test:** `test_a_start_that_wrote_nothing_takes_no_run_beyond_what_a_backup_allows_for`, in `tests/control/test_forgotten_runs.py`.
- **Cost:** An undated floor of another past, from an earlier release, leaves out up to 88 million numbers.
