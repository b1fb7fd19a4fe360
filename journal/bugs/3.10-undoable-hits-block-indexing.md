# Hits that could not be done blocked all other indexing

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** With an indexer gone, or two holders paused, no later epoch was backfilled, and new settings got a fifth of the centre.

**Cause.** Such hits were sent again ahead of everything, at their first priority, and their epochs used up the samples that may be awake.

**Fix.** `refine/retries.py` puts a hit that has failed twice behind all other work, with a probe that speeds up as it succeeds. Its epoch's backfill goes last too, and keeps no later epoch resting. A worker that lacks the indexer uses up none of a hit's three tries.

**Test.** `tests/refine/test_undoable_work.py`.

**Cost.** On a busy centre, such hits resume up to 2 s after the trouble has ended.
