# N520 to N522, N524: holes in the fixes of N444 and N447

**Found by.** A model that reviewed those fixes, on real processes.

**How it showed.**
- N520, caused by N444's fix: a slow export took a faster one's table for a richer past, and left its own epoch out.
- N521: after the store's disk was replaced, an unfinished `reindex` replaced a stream by one without lattices.
- N522: a store from before the backfill blanked the figures of indexing in the tables.
- N524: another past's version 1 was kept while this past's version 2 was under way.

**Cause.** The table was read after the results, and only its frames were compared. Versions were compared with the newest
that was asked for, and not with the one that is exported.

**Fix.** The table is read before the results, as the receipts are, and its outcomes count too unless the result is final.
Receipts are compared with the exported version. An epoch without a result keeps the version of its files.

**Test.** `test_a_slow_task_adds_its_row_to_the_table_of_a_faster_one` and the next three, in `tests/adapters/test_export_whole.py`.

**Cost.** A folder that was first filled while an epoch had no result and a `reindex` was under way is refused until that is done.
