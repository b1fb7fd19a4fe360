# The verdict drill had been loosened

**Found by.** A model that read the git history.

**How it showed.** Its stays had gone from 7 to 15 s, and its jet had been thinned.

**Cause.** Commit aafb42c.

**Fix.** Both are as they were, and so are its deadlines. It has not been run since, as it needs 12 cores. Its deadline
of 1.5 s lies only 0.3 s after the first verdict can come, so expect it to be missed.

**Test.** None: it is a benchmark.

**Cost.** None.
