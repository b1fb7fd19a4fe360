# N1887: A sample that was being changed back to had no crystals

**State.** Fixed.

**Found by.** A model that had not written the code, and tested on real processes.

**How it showed.** During the transition, `enough` and `quality` found none of its 378.

**Cause.** A transition has the new sample's name, but the old one's cell.

**Fix.** Its data set goes by the cell that the new sample last had.

**Test.** `ledger/completeness::a_transition_back_to_a_sample_is_in_that_samples_data_set` fails without the fix.
The finder's case passes.

**Cost.** None.

**Rank.** 3
