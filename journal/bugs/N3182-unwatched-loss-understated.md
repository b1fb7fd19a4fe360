# N3182: only the last 10 s of an unwatched loss were told

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** After a crash of the hutch, 1,800 of 4,700 missing frames were told.

**Cause.** An outage began 10 s before this process had noticed it.

**Fix.** Every missing frame belongs to one outage: see [counting loss from frames](../loss-from-frames.md), which also
lists what remains.

**Test.** `tests/api/test_losses.py`, `test_the_whole_loss_is_told_once_although_no_process_watched`. The case
`crash_of_the_hutch_understates_lost_frames` passes: 4,820 of 4,820.

**Cost.** Events have a new field, `span`. Losses of the last 500 epochs that 0.7.0 never told appear as outages after
the upgrade.
