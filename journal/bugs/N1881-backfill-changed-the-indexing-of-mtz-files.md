# N1881: Backfill changed the indexing of a sample's MTZ files

**State.** Fixed.

**Found by.** A model that had not written the code, and tested on real processes.

**How it showed.** The centre shed hits. A file that was fetched meanwhile and one after backfill had different indexings for 4 of 5
samples, so their difference was noise.

**Cause.** N851's anchors were the earliest frames that were indexed so far. Backfill indexed earlier ones.

**Fix.** If the crystals can be indexed in several ways, the ledger gives no file until every hit up to the last anchor has its outcome, and
says so. While somebody asks, that epoch is backfilled before older ones, or a long backlog would hold the file up. The figures do not wait,
since they are the same in any indexing.

**Test.** `ledger/merge_plans::no_file_is_given_while_backfill_may_change_the_anchors` and
`ledger/scheduler::an_epoch_that_an_mtz_file_waits_for_is_backfilled_before_older_ones` fail without the fix.
The finder's case passes on real processes, for all five samples.

**Cost.** In a surge, such a sample's first file comes later. That was not measured.

**Another order of capture.** The same images, taken in another order, are another experiment with other anchors, and may get the other
indexing. No figure depends on that, and one experiment's files of a sample all agree. N851 says why the intensities alone cannot decide.

**Rank.** 1
