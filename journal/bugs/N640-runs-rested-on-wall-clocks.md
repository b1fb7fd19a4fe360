# N640: fresh runs rest on wall clocks

**State.** Fixed, within the limit at the end.

**Found by.** A model that tested counting.

**How it showed.** With a wrong clock, two series could share a run.

**Cause.** After a change of counter, or a backup of the whole hutch, runs were left out by elapsed time.

**Fix.** In part. The edge nodes keep [one register of runs](../runs-without-agents.md#one-register-in-place-of-all-this), so no clock bears on a
change of counter. After a backup, a clock that has not passed the backup's time is plainly wrong. The runs then go on from a random place among 86
million.

**What is left.** Every folder of the hutch is put back, the archive is away, the counter has restarted, and the clock is slow but later than the
backup. Nothing then knows of the later runs. A random leap at every start would give up the certainty that right clocks bring.
An upgrade after the backup leaves out more runs than the time allows for, so later runs can meet those by chance (N1823).

**Test.** `tests/control/test_forgotten_runs.py`. The clock that stands still was an expected failure, and passes.
`test_a_backup_that_is_put_back_with_its_clock_uses_no_run_again` is one now. Not run on real processes.

**Cost.** Each arming waits for three round trips to the edge nodes and one sync. About 50 starts with a clock that has gone back use up an
experiment's leaps.

**Last fix.** A backup that is put back as files is now [noticed](../noticing-a-restored-backup.md), and the store waits for the archive. The runs go on from those that it knows.
What is said to be left above now holds only for a rolled-back snapshot of a block device, a backup from before 0.7, or a cluster without an archive. The expected failure stands for that.

**Test of that.** `control/copied_folders::a_backup_that_is_put_back_with_its_clock_uses_no_run_again`, which fails without the fix.
