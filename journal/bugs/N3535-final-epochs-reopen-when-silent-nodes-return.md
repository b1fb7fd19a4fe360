# N3535: final epochs reopened when silent nodes returned

**State.** Fixed.

**Rank.** 3

**Found by.** A model that tested the fix of N3120 on real processes.

**How it showed.** In an experiment without a cell, a ledger started empty while two edge nodes were paused. When they woke, final epochs were `closed` for a moment, without any late frame.

**Cause.** Without a cell, the centre's coverage of a final epoch can rise while its rows are counted again. `ResultSaver.may_show` now compared whole `Standing`s, which include that count, and so held the result back as a new one.

**Fix.** That count alone holds no result back. The result is still saved. Its `remote.coverage` can still rise in that moment.

**Test.** `test_a_final_epoch_stays_final_when_only_the_centres_coverage_rises` in `tests/ledger/test_records_out_of_reach.py`.

**Cost.** None.
