# N520 to N522, N524 to N527: holes in the fixes of N440, N444 and N447

**Found by.** A model that reviewed those fixes, on real processes.

**How it showed.**
- N520, caused by N444's fix: a slow export took a faster one's table for a richer past, and left its own epoch out.
- N521: after the store's disk was replaced, an unfinished `reindex` replaced a stream by one without lattices.
- N522: a store from before the backfill blanked the figures of indexing in the tables.
- N524: another past's version 1 was kept while this past's version 2 was under way.
- N525: with the agent down, one edge node silent and the other on an old disk, an export exited with 0 without the hits beyond the watermark.

**Cause.** The table was read after the results, and only its frames were compared. Versions were compared with the newest
that was asked for. Only frames within epochs were checked against the results.

**Fix.** The table is read before the results, as the receipts are, and its outcomes count too unless the result is final. Files of a later version than
the result's are kept only if this map's version of that number means the same. Without a result, a newer version replaces files only if it has as many outcomes.
A silent edge node also fails the export if hits lie in no epoch.

**What failed.** The first try went by version numbers alone. It refused a folder of the same past beside an old store (N526), and kept a superseded
version after a finished `reindex` (N527). The same model found both.
To fail whenever a node is silent and the watermark is not renewed also refused a sound cluster whose counter was off (N572, found by another model), and was undone.
So N525 remains if no hit beyond the watermark is on a node that answers. It is then a case of [N523](N523-only-a-silent-node-knows-of-later-frames.md).

**Test.** `test_a_slow_task_adds_its_row_to_the_table_of_a_faster_one` and the next four, and `test_it_fails_while_one_edge_node_is_silent_and_hits_lie_in_no_epoch`, in
`tests/adapters/test_export_whole.py`.

**Cost.** A receipt has one more field.
