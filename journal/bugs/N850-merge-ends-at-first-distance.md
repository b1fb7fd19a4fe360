# N850: the merge ended where the first distance did

**State.** Fixed.

**Found by.** A model that tested the release.

**How it showed.** After 260 mm and then 100 mm, the MTZ ended at 3.83 Å, with signal to 2.1 Å.

**Cause.** The limit came from the seed, which held only the earliest frames.

**Fix.** Later frames that reach 5% beyond the seed add a seed of their own, at 30, 240, 1,920 such frames and so on. The default aim is the median resolution of all merged crystals.

**Test.** `tests/refine/test_merged_truth.py`, `test_the_merge_reaches_further_once_the_detector_has_moved_closer` and `test_the_order_of_three_distances_changes_neither_the_aim_nor_the_intensities`.

**Cost.** Not measured: each frame's reach is worked out, all frames are sorted for each answer that follows new ones, and each of those steps merges everything again.
