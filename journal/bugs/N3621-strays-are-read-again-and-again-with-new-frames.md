# N3621: strays are read again and again, with the new frames that they came with

**State.** Fixed.

**Rank.** 4

**Found by.** An existing test of the alarm on strays, which failed once [the folds' timing had changed](../a-brief-fold.md).

**How it showed.** The alarm counted 5,400 of a lane's 6,000 frames with made-up numbers, for seconds. It was not seen on real processes, where it takes 64 MB of records ahead of the map.

**Cause.** Batches that arrive between two folds are joined. If new frames just beyond the watermark were joined with strays, all were set aside as one group, at the place of the new frames.
A moment later the map reached those, so all were read again, and could be joined with the next new frames.

**Fix.** What is set aside is first parted at a gap of a million frames.

**Test.** `ledger/strays::strays_are_not_read_again_with_the_new_frames_that_they_came_with`.

**Cost.** None.
