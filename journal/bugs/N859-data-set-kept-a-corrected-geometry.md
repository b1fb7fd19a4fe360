# N859: data set kept a corrected geometry

**State.** Fixed.

**Found by.** A model that had not written the code, and tested 0.5.0 on real processes.

**How it shows.** After `export --epoch 0`, `reindex` and `export --epoch 2`, the data set had epoch 0's old beam centre.

**Cause.** Data sets and tables cover every epoch in the folder, but only the chosen epochs were renewed.

**Fix.** Epochs whose receipts are of an older indexing are exported again too.

**Test.** `test_an_export_of_one_epoch_renews_those_that_the_folder_has_at_an_older_indexing` in `tests/adapters/test_export_whole.py`. The
finder's case passes on real processes.

**Cost and limits.** The first export after a reindexing takes longer.
