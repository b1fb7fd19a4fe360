# N2123: a user's metric saw masked hot pixels among the peaks of near misses

**State.** Fixed.

**Rank.** 3

**Found by.** The model that found [N2121](N2121-a-late-halt-in-an-upgrade.md).

**How it showed.** Under a mask of 62%, a metric over blanks or all frames depended on the masked pixels.

**Cause.** A near miss is stored with the peaks of a search without masks, and the metric was given those.

**Fix.** A metric gets a near miss without peaks, like any other blank.

**Test.** `test_no_function_gets_the_peaks_that_were_found_under_the_mask_of_a_near_miss`. It was not run on real processes.

**Cost.** None.
