# N1154: a drift is rounded the wrong way on a bright background

**State.** Fixed for a module up to about 14 photons a pixel. Open beyond that, and for a whole detector that has fallen in bright light.
The table's column for -1 holds only up to 4 since [N3554](N3554-a-shadow-passed-for-a-fall.md).

**Rank.** 3

**Found by.** A model that tested the fix of N1076, on real processes. It is older than that fix.

**How it showed.** With a drift of +0.6 photons under a background of 2.4, every stored frame was a photon too high. So was a chip of a module that had drifted alone, under 1.8.

**Cause.** The phase gives only -0.4, and on a bright background no whole photons were sought.

**Fix.** Any light leaves a least number of pixels empty, given those with one and two photons. A frame with far fewer is a photon higher.

**Test.** `test_a_drift_is_rounded_the_right_way_on_a_bright_background` in `tests/science/test_drifted_pedestal.py`. Its case of all modules failed before, and the tester's script passes for that.

**Cost.** Three more passes over 4,096 samples of a bright frame.

**The second fix.** A module that seems to have drifted uses all its samples, and so does the frame. See [the journal](../pedestal-tracking.md#whole-photons-in-bright-light), which also says why a pixel's past is not used.
The case of one module in that test now passes, and `test_a_module_that_is_a_little_low_is_never_lifted_by_a_photon` guards against the failure below. It was not run on real processes.

**The third fix.** Up to here, a module failed from about five photons a pixel. The variance of counted photons equals their mean, and a drift adds only to the mean.
So a module without a clear lowest level has blocks of 4 x 16 pixels read, until the mean less the variance is five standard errors from all whole numbers but one (`peaks/photon_noise.py`).
Blocks with a spot are left out. A wrong gain and shared charge lower the variance too, so the values must gather sharply at whole photons.
Faint spots raise it, so a fall also needs counts below zero, or a module that is darker than its rings. The phase now comes from brighter pixels where too few are faint.

| Brightest even background at which all of 6 hits are stored rightly, of 0.8 to 14 | +0.6: before, now | +1 | -0.6 | -1 |
|---|---|---|---|---|
| One of four modules of 256 x 256 | 3.5, 14 | none, 14 | 2.5, 14 | 2.5, 14 |
| One of four modules of 64 x 64 | 2.5, 7 | none, 5 | 2.5, 7 | 2.5, 5 |
| A lone module of 257 x 515 | 5, 14 | 1.5, 14 | 1.5, 5 | 1.5, 5 |

The expected failure for six photons now passes. Of 12,600 frames without a drift, on small detectors with 1 to 20 photons and a noise of 0.05 to 0.25, one was flagged, at the highest of both. None was before.
[N3112](N3112-a-module-stored-a-photon-high.md) has the cost. All frames were synthetic.

**What is left.** Beyond the table, pixels can be a whole photon off, which adds nothing to a spot. Their row shows a drift only if that also has a fraction, and if the photons can be told apart.
A fall of the whole detector has no other modules to compare with, and one frame cannot tell it from many faint spots.
The expected failure is `test_a_whole_detector_that_has_fallen_in_very_bright_light_is_stored_rightly`.

**Tried.** Acting on 64 of a module's samples in place of 128, in a model of the rule with 20,000 frames for each background. It rounds +0.6 rightly up to 2.8 photons, in place of 2.
But a module that is 0.4 low, which is stored rightly today, was shifted in 2% of frames at 4 photons and 4% at 4.5. So it was not built in.
