# N607: The frames of another past were in no epoch

**State.** Fixed, within the limit at the end.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** A backup is put back while the archive is silent. The frames that were acknowledged after it were in no result or epoch,
and exported only to `unplaced`, without setting, geometry or lattices.

**Cause.** A backup looks like a cold start with the link down, which must go on. The hutch then uses the same epoch numbers for other
frames, and the map holds one past.

**Fix.** The settings are no longer lost. `export` builds the map of each earlier opening of the store from the witness, and writes the
steady frames that no later past has into a folder of their own. What is left: they have no live result. Nothing in a hutch without any disk
can tell it from a new one, nor can a change of members that reached no surviving disk be known.

**Test.** `control/lost_hutch::an_export_finds_the_epochs_that_a_backup_has_set_apart`, which also finds none after a plain restart, or with
the link up. On real processes, 278 of 284 unplaced hits came out under their two settings; a transition of 55 frames lay between those.
`the_epochs_after_a_backup_come_back_with_the_archive` is still an expected failure with the link down.

**Cost.** After any restart of the whole hutch, an export reads the witness. Such hits are written twice.

**Not tried.** Adding them to today's map as late epochs. That fails where two pasts share a run.

**Last fix.** A backup that is put back as files is now [noticed](../noticing-a-restored-backup.md), and the store waits for the archive. No second past arises.
What is said to be left above now holds only for a rolled-back snapshot of a block device, a backup from before 0.7, or a cluster without an archive. The expected failure stands for that.

**Test of that.** `control/copied_folders::a_backup_waits_for_the_archive_and_gets_the_later_epochs`, which fails without the fix.

**Shared case.** `upkeep/export_succeeds_without_the_archive_after_a_backup` waits for a restored hutch to go on with the link down. It passes in a copy that deletes each edge folder's `origin` after the restore.
