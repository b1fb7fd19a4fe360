# N1009: an export without pixels stripped another epoch

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** After `reindex`, `export --epoch 2 --no-pixels` took all intensities out of epoch 0's stream.

**Cause.** The fix of N859 wrote outdated epochs again with this command's options.

**Fix.** An epoch that nobody asked for is written again with pixels if it had them.

**Test.** `tests/adapters/test_export_whole.py`, `test_an_export_of_one_epoch_renews_those_that_the_folder_has_at_an_older_indexing`. The
finder's case passes on real processes.

**Cost.** That export takes as long as those pixels do.

**Rank.** 3
