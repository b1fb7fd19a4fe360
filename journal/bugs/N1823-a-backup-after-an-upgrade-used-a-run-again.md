# N1823: a backup from after an upgrade used a run again

**State.** Fixed.

**Found by.** A model that tested the operator's tools.

**How it showed.** The hutch was backed up after an upgrade from 0.5.0, and put back with the archive away. Two series got one run, and an epoch
counted 513 hits where there were 44. It was never released.

**Cause.** An upgrade leaves out 20,000 runs. The leap by elapsed time began at the newest run, below those, so it added nothing for 33 minutes.

**Fix.** The runs that were left out leap too. If the upgrade came after the backup, the forgotten runs may lie above the new ones, and can be met by chance (N640).

**Test.** `control/forgotten_runs::a_backup_with_runs_that_an_upgrade_has_left_out_uses_no_run_again`, which failed first. The finder's case passes on real processes.

**Cost.** None.

**Rank.** 1
