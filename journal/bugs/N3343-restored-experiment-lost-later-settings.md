# N3343: a restored experiment's later epochs were exported without their settings

**State.** Fixed.

**Found by.** A model that tested the operator's tools on real processes.

**How it showed.** A backup of the hutch was put back, and a new experiment begun. The export of the old one put every later hit
into `unplaced/`, though the archive had their epochs.

**Cause.** The archive's control log was read only if the hutch had been restarted, and then only for openings before the newest.

**Fix.** A stopped cluster's export always reads it. If the archive knows more than the edge nodes, the newest opening is another
past too, and gets its `other_past_*` folder.

**Test.** `control/lost_hutch::an_export_finds_the_later_epochs_of_a_backup_that_was_put_back_and_never_started`. The finder's
script passes.

**Cost.** The export of a stopped cluster reads the control log once more.
