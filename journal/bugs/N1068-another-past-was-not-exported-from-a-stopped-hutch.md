# N1068: Another past was not exported from a stopped hutch

**State.** Fixed.

**Found by.** A model that tested the fix of N607.

**How it showed.** If the archive came back only after the hutch had stopped, those hits were only in `unplaced/`.

**Cause.** The witness was read from the edge nodes alone.

**Fix.** The export of a stopped hutch reads it from the archive too.

**Test.** A case of `control/lost_hutch::an_export_finds_the_epochs_that_a_backup_has_set_apart` fails without the fix. The finder's case
passes on real processes.

**Cost.** None.

**Rank.** 3
