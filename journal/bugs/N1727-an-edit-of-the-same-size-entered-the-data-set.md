# N1727: An edit of the same size entered the data set

**State.** Fixed.

**Found by.** A model that tested the fixes of N608, N1094 and N1099 on real processes.

**How it showed.** Such an edit of `epoch_0000.geom` was copied beside the old orientations.

**Cause.** Receipts compare sizes.

**Fix.** A receipt counts only while the geometry is the one in the stream.

**Test.** `adapters/export_whole::an_export_goes_by_the_files_that_the_user_has_left`. It was not run without the fix; the finder's case
failed without it.

**Cost.** An export reads the head of a stream for each part.

**Rank.** 2
