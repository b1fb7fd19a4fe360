# N1724: A reindexed space group was ignored

**State.** Fixed.

**Found by.** A model that tested the fixes of N608, N1094 and N1099 on real processes.

**How it showed.** After `reindex --cell`, a data set used the older cell file of a later epoch. After the first fix it kept its own for
good, though the sample got another later.

**Cause.** The map did not say whether a reindexing or a later epoch's cell file came first.

**Fix.** A revision says in which epoch its cell was given. A data set keeps that file until the sample's file changes afterwards. Epochs
that only go on with an older file change nothing. A reindexing by 0.5.0 has no date, and is kept for good.

**Test.** `control/corrections::the_later_of_a_reindexing_and_a_new_cell_file_gives_the_space_group` and
`adapters/export_data_sets::an_export_takes_the_later_of_a_reindexing_and_a_new_cell_file` fail without the fix. They replace an expected
failure that asked for two answers to one input.
On real processes, `quality` followed P4, a reindexing to P43212 and then P422, and the export had the last.

**Cost.** A revision has a new optional field, which 0.5.0 passes over.

**Rank.** 1
