# N685: a steady crystal of single pixels is taken for hot pixels

**State.** Beyond fixing, in what is left. Two models that did not write the code checked the argument: see [the limits](../limits.md#a-second-check).

**Found by.** A model that tested the reduction.

**How it showed.** With `lone_pixels`, its frames stop being hits after about 250.

**Cause.** Steady spots without tails look exactly like stuck pixels.

**Attempts.** To see whether a lattice could overrule this screen, the indexer was given sets of up to 30 stuck pixels, with five cells and
distances of 100 to 400 mm. It accepted none of 1,000 random sets, but 55 of 1,000 that lay on the corners of a detector's chips. One such
fit would make every blank of an epoch an indexed hit, so it was not built in.

**Test.** `tests/science/test_detector_faults.py`, `test_a_crystal_whose_spots_light_one_pixel_may_stay_for_good`, is expected to fail.
