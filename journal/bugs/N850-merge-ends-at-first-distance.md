# N850: the merge ended where the first distance did

**State.** Fixed.

**Found by.** A model that tested the release.

**How it showed.** After 260 mm and then 100 mm, the MTZ ended at 3.83 Å, with signal to 2.1 Å.

**Cause.** The limit came from the seed, which held only the earliest frames.

**Fix.** Later frames that reach 5% beyond the seed add a seed of their own, at 30, 60, 120 such frames and so on. The default aim is the median resolution of all merged crystals.

**Test.** `tests/refine/test_merged_truth.py`, `test_the_merge_reaches_further_once_the_detector_has_moved_closer` and `test_the_order_of_three_distances_changes_neither_the_aim_nor_the_intensities`.

**Either order.** 21,000 simulated stills at three distances, taken in both orders, gave the same aim, a CC1/2 of 0.9988 and 2.50 to 2.51 Å. The files correlated at 0.9994. Their ratio ran smoothly from 0.96 to 1.10 with resolution, as an overall B would make it, which follows the seed.
In P4, 21,000 stills that reach 4, 3.2 and 2.5 Å correlated at 0.99997 with their reverse, and differed by 0.82 sigma rms, or 0.17 after one scale and B.
That is after reindexing by k, h, -l: the earliest frames choose a sample's indexing, and the two orders chose opposite ones.

**Cost.** Not measured: each frame's reach is worked out, all frames are sorted for each answer that follows new ones, and each of those steps merges everything again.
