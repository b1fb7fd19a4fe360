# N2342: a step of the pedestal, or a low one, makes faint light pass for a closed shutter

**State.** Fixed for sharp light, and about halved for light that is blurred by 2 pixels.

**Rank.** 2

**Found by.** The model that fixed [N1521](N1521-a-step-of-the-pedestal-passes-for-a-ring.md) measured the first half. The second showed when its table was made again.

**How it showed.** With a step, scatter of 0.15 photons that was blurred by 2 pixels was called dark in 51% of the frames, against 4% without. With a low step, even sharp light of 0.02 to 0.15 photons was called dark in 47 to 100%.

**Cause.** Tiles with a step widened the allowance of the radial profile. And a background below zero counted as dark, whatever photons the frame showed.

**Fix.** Tiles with a step are left out of the profile, and have no allowance. A level below zero is judged like one above it, and gives 0.004 photons unless the frame proves dark. [The journal](../pedestal-tracking.md#what-the-tracker-broke) has the table.

**Test.** `test_a_faint_ring_that_is_much_blurred_mostly_shows_beside_a_step` and `test_a_low_pedestal_does_not_darken_faint_light` in `tests/science/test_light.py`.

**What is left.** Blurred light that is even, or has 0.02 photons a pixel, is mostly called dark with or without a step. It has neither a profile nor skewed noise to show.
