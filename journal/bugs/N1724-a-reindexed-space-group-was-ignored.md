# N1724: A reindexed space group was ignored

**State.** Open.

**Found by.** A model that tested the fixes of N608, N1094 and N1099 on real processes.

**How it showed.** After `reindex --cell`, a data set used the older cell file of a later epoch.

**Cause.** The fix of N1099 honoured a reindexing only if it replaced that very file.

**Fix.** A data set whose cell file was replaced by `reindex` keeps it. What is left: it also does so if another is given for a later data
set afterwards, as before N1099, since the map does not say which came first.

**Test.** `adapters/export_data_sets::the_later_of_a_reindexing_and_a_new_cell_file_gives_the_space_group`, an expected failure for what is
left. It was not run without the fix; the finder's case failed without it.

**Cost.** None.

**Rank.** 1
