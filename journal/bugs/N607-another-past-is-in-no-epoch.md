# N607: the frames of another past are in no epoch

**State.** Open.

**Found by.** A model that gathered the known bugs by reading.

**How it shows.** A backup is put back while the archive is silent. The frames that were acknowledged after it are in no result or epoch, and export only to `unplaced`.

**Cause.** A backup looks like a cold start with the link down, which must go on. The hutch then uses the same epoch numbers for other frames, and the map holds one past.

**Fix.** None was built. The archive has the other past's witness, so it could be exported under its own epochs, like an earlier experiment. That needs a
second map in the export. Since N875, an export no longer succeeds while the archive may hide such frames.

**Test.** `test_the_epochs_after_a_backup_come_back_with_the_archive` in `tests/control/test_lost_hutch.py`, an expected failure with the link down.

**Cost and limits.** No pixel is lost, but the hits lack their settings.
