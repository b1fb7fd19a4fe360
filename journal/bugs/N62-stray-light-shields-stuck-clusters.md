# N62: Blobs of stray light shield stuck clusters

**Found by** a model, testing the new fixes against 0.3.0.

**How it showed.** With five steady blobs of stray light and 15 stuck pairs of pixels, the Python reducer called all 400 blanks hits. That of 0.3.0 called none.

**Cause.** Broad spots were given the shape of spots with tails. Three of those make a frame a crystal's, from which nothing is learnt.

**Fix.** Broad spots have a shape of their own, and vouch for a frame only if they and spots with tails are half of its peaks.

**Test.** `tests/science/test_detector_faults.py::test_a_few_blobs_of_stray_light_do_not_shield_stuck_clusters`.

**Cost.** None. Twelve steady blobs still pass for a crystal that stays.
