# N446, N447: an export mixed two pasts of one run

**Found by.** A model, on real processes.

**How it showed.** A backup that was made during a series was put back with the link down. An export into the folder of
the other past exited with 0, and wrote 649 hits under a setting that they were not taken at (N446). If the backup
undid a `reindex`, the folder kept that indexing version (N447).

**Cause.** Pasts were told apart only by their runs. A receipt that lay ahead of the map was taken to come from an export
that had read a later one.

**Fix.** Receipts are read before the map, so none can rest on a later one. The folder is refused if a receipt ends
beyond its closed epoch, has a higher version, or names another first frame or setting.

**Test.** `test_a_folder_does_not_take_another_past_of_the_same_run` and the next, in `tests/adapters/test_export_whole.py`.
The test of a slow task now changes the receipts after the map is read, as a faster task would. The original cases are refused.

**Cost.** A receipt has one more field. Those of earlier releases lack it, so only their ends and versions are compared.
