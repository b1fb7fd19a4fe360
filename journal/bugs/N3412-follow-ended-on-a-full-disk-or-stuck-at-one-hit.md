# N3412: `export --follow` ended on a full disk, or stuck at one hit

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes. That is the first half of N3198. Another found the second fault by reading.

**How it showed.** When its disk filled, it ended in a traceback. One hit that could not be written, such as a frame of a size that no geometry has, kept every later part from being closed.

**Cause.** An `OSError` left the task group as an `ExceptionGroup`. A part was all or nothing, and the failing hit was chosen again in each turn.

**Fix.** A failure of the disk is said in one line, and the export keeps trying. It first completes a part whose record was written. Hits that cannot be written go on waiting, and
the others are written without them. Waiting hits are looked up by epoch, not one by one. A mask that cannot be fetched never stopped a part, but is now reported.

**Test.** `test_neither_an_unwritable_hit_nor_a_full_disk_ends_the_later_parts` in `tests/shots/test_follow_faults.py`. The case `operating/following_export_to_full_disk_ends_in_traceback` passes.

**Cost.** The good hits that came in the same turn and epoch as an unwritable one wait with it. Each waiting hit takes 48 bytes, without a bound.
