# N851: MTZ files of one sample had opposite indexings

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** While frames came, off.mtz and on.mtz of equal intensities correlated at 0.13. Five delays of one sample came in mixed
indexings.

**Cause.** Each new reference settled its indexing from nothing.

**Fix.** The ledger names the sample's earliest 32 indexed frames in each plan. The broker integrates them for every data set, and turns
each reference to the indexing of the strongest. It gives no ambiguous MTZ before that.

**Test.** `tests/refine/test_merged_truth.py`, `test_a_data_set_keeps_its_indexing_while_it_grows` and
`test_all_data_sets_of_a_sample_have_the_indexing_of_its_anchors`. The case passes on real processes.

**Cost.** 32 more frames are integrated for each data set. After `reindex`, or leaving the anchor out, all of a sample's data sets may turn
together.

**What failed.** An anchor for each data set left delays in mixed indexings. Agreeing with the last reference would not outlast a failover.
A rule on the intensities alone has a border, which two noisy data sets may lie on either side of.
