# N1723: A CXI file was known by its stream or receipt

**State.** Fixed.

**Found by.** A model that tested the fixes of N608, N1094 and N1099 on real processes.

**How it showed.** Without those, `--no-pixels` left its old energy beside new lattices. And it wrote again the CXI files that the user had
deleted.

**Cause.** The fix of N1094 did not look for the file itself.

**Fix.** It does only that.

**Test.** `adapters/export_whole::an_export_goes_by_the_files_that_the_user_has_left`. It was not run without the fix; the finder's case
failed without it.

**Cost.** None.

**Rank.** 1
