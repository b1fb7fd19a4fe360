# N851: two MTZ files of one data set had opposite indexings

**Found by.** A model that tested the release.

**How it showed.** While frames came, off.mtz and on.mtz of equal intensities correlated at 0.13.

**Cause.** Each new reference settled its indexing from nothing.

**Fix.** Each reference is turned to the indexing of the strongest of the earliest 32 crystals, which every seed holds. Agreeing with the last reference would not have outlasted a failover.

**Still open.** Another data set has another anchor. So has this one after `reindex`, or when its earliest frames are left out or come late.

**Test.** `tests/refine/test_merged_truth.py`, `test_a_data_set_keeps_its_indexing_while_it_grows`, and the expected failure after it.

**Cost.** None measured.
