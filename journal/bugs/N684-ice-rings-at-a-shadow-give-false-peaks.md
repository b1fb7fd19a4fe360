# N684: ice rings at a shadow give false peaks

**State.** Open.

**Found by.** A model that tested the reduction.

**How it showed.** In 40 frames there are 11 false peaks on a dim background, and 37 on a bright one. None of 800 frames became a hit.

**Cause.** The very end of a ring passes for a spot.

**Attempts.** Learning the places as hot pixels already takes the bright case from 1.0 to 0.34 a frame within 400 frames, but does little
for the dim one. Counting the scatter beyond photon noise nine times, as if it were common to a whole spot, gave 10 and 3 false peaks. It
lost 7 of 1,846 true spots there, and up to 14% on a mottled background, so it was not kept. Gain steps and close spots were not worked on.

**Test.** `tests/science/test_uneven_background.py`, `test_sharp_ice_rings_that_run_into_a_shadow_give_few_false_peaks`, is expected to
fail.
