# N25: a slow export task wrote an old indexing version over a new one

- **Found by** a model that tested the operator's tools, and had not written the code.
- **How it showed:** Both tasks succeeded. The table said version 1, and three of four streams had the old lattices.
- **Cause:** A receipt could say only that its files differed, not that they were newer.
- **Fix:** It names its indexing version, and an older task leaves those files alone.
- **Test:** `adapters/export_whole::a_slow_task_does_not_replace_the_files_of_a_later_indexing_version`.
- **Cost:** None.
