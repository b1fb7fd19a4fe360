# N3557: unmasked pixels below zero lifted a bright module by whole photons

**State.** Fixed for bright modules, which [N1154](N1154-drift-rounded-the-wrong-way.md)'s third fix had broken. Open for 3% of such pixels on 2 to 3 photons.

**Found by.** A model that tested the fixes of others.

**How it showed.** With `Reducer` on synthetic frames of 5 to 20 photons a pixel, of whose pixels 0.3 to 3% read -1.5. All others were stored one
or two photons high, on a lone module without a flag. 0.7.0 stored them rightly.

**Cause.** Such pixels add variance and give counts below zero, which were the two signs of a fall.

**The first fix.** The next count also had to be commoner than the lowest, as it is for light. That guarded only one of the two ways to a fall. `_drift_by_lowest` still took
3% of such pixels for a module's lowest level.

**Fix.** One test for both ways, in place of that rule (`_is_no_light`). The pixels at a module's supposed level of no photon must be explained by light.
Either they lie together, as in a shadow, or their number is that of the pixels with one photon divided by the light beside them, as Poisson's law says.
Faulty pixels lie alone in the midst of light, and their number has nothing to do with it.

These are the synthetic frames that were stored wrongly, of 120 for each cell: 0.3 to 20 photons, and faulty pixels at -1, -1.5, -2.3 or anywhere down to -5.
The last column has true falls of 0.6 to 3.2 photons, with 8% of the pixels in a shadow.

| Before, now | 0.3% faulty | 1% | 3% | A true fall |
|---|---|---|---|---|
| Four modules of 256 x 256 | 0, 0 | 2, 0 | 88, 0 | 0, 0 |
| A lone module of 257 x 515 | 0, 0 | 2, 0 | 20, 0 | 84, 4 |
| Four modules of 64 x 64 | 0, 0 | 2, 0 | 83, 6 | 3, 3 |

True falls without a shadow are found as often as before, within two frames of 240.

**Tried.** The mean light beside the lowest pixels, with no test for lying together. The edges of a narrow shadow raise that mean, and 41 of the 120 true falls of the first row were missed.

**Also tried.** Counting the two neighbours of each sampled pixel too, which narrows the allowance for chance. Of 700 frames of small modules at 1 to 5 photons, those stored wrongly
fell from 90 to 61 with 3% of the pixels at -1, and from 27 to 15 with 2%. But missed falls of one photon rose from 94 to 99, and a fallen module needs more reads, so it was undone.

**What is left.** The six frames all had 2 or 3 photons. There, 3% of the pixels at -1 are about as many as a fall by one photon would leave empty, so the counts fit both.
Values that are all exactly -1 can do this to a large module too, though none did here. Masking the pixels avoids it.

**Tests.** `faulty_pixels_below_zero_lift_no_others` and `the_empty_pixels_of_a_shadow_show_a_fall_and_are_not_taken_for_faulty_ones` in `science/drifted_pedestal`.
`many_faulty_pixels_lift_no_small_module_in_faint_light` is the expected failure. Neither real processes nor real frames were used.

**Cost.** One more pass over the sample of a module that seems to have fallen.

The fix of N3112, which caused this, is kept: that bug needed only an ordinary background, and made lanes lose frames.
