# N1884: An orderly stop on a full disk passed for a death

**State.** Fixed.

**Found by.** A model that tried a lead on real processes.

**How it showed.** Six nodes were stopped and started while their disk was full. `status` said of all six that they had died.

**Cause.** The note of the stop went through a draft, which needs a free block.

**Fix.** The note is written in place. A torn one counts as none.

**Test.** `deploy/restarts::an_orderly_stop_is_noted_though_no_new_file_can_be_written` fails without the fix.
On real processes, none of the six is now said to have died.

**Cost.** None. A file system that copies on write may still refuse the note.

**Rank.** 3
