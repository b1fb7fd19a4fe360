# N1099: earlier data sets ignored the sample's newest space group

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested the merge and had not written the code.

**How it showed.** After `steer sample=lyso --cell` with P43212 in place of P4, an earlier delay stayed in P4 in `quality`, `enough` and
`crystfel.sh`, beside a later one in P43212.

**Cause.** Each took the cell file of the data set's last epoch, not the sample's.

**Fix.** `newest_of_sample` names the epoch for the merge and the prediction. Figures that were made with another file are no longer
`current`. The epoch map does not say whether a `reindex` or a later epoch came first. So a data set in which `reindex` has replaced the
very file of the newest epoch keeps its own, as it did before.

**Test.** `test_an_earlier_data_set_is_merged_in_the_space_group_of_the_samples_newest_cell_file` in `tests/ledger/test_merge_plans.py`,
and `test_a_prediction_at_rest_follows_a_later_cell_file_of_its_sample` in `tests/ledger/test_completeness.py`. Both fail without the fix.
On real processes the tester's case gave P 4 for the earlier delay before, and P 43 21 2 now, in both answers.

**Cost.** A new space group merges the sample's earlier data sets again, when they are next asked about.

**The export** goes by the same epoch. `adapters/export_data_sets::an_earlier_data_set_gets_the_space_group_of_its_samples_newest_cell_file`
fails without that. The finder's case passes on real processes.
