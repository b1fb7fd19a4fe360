# N1154: a drift is rounded the wrong way on a bright background

**State.** Open, on brighter backgrounds than before.

**Rank.** 3

**Found by.** A model that tested the fix of N1076, on real processes. It is older than that fix.

**How it showed.** With a drift of +0.6 photons under a background of 2.4, every stored frame was a photon too high. So was a chip of a module that had drifted alone, under 1.8.

**Cause.** The phase gives only -0.4, and on a bright background no whole photons were sought.

**Fix.** Any light leaves a least number of pixels empty, given those with one and two photons. A frame with far fewer is a photon higher.

**Test.** `test_a_drift_is_rounded_the_right_way_on_a_bright_background` in `tests/science/test_drifted_pedestal.py`. Its case of all modules failed before, and the tester's script passes for that.

**Cost.** Three more passes over 4,096 samples of a bright frame.

**The second fix.** A module that seems to have drifted uses all its samples, and so does the frame. See [the journal](../pedestal-tracking.md#whole-photons-in-bright-light), which also says why a pixel's past is not used.
The case of one module in that test now passes, and `test_a_module_that_is_a_little_low_is_never_lifted_by_a_photon` guards against the failure below. It was not run on real processes.

**What is left.** On 4 megapixels, a module whose faintest part has about five photons a pixel, and a whole frame from about seven. All its stored pixels are then one photon too high, which adds nothing to a spot.
The expected failure is `test_a_module_s_drift_is_rounded_the_right_way_on_a_very_bright_background`.

**Tried.** Acting on 64 of a module's samples in place of 128, in a model of the rule with 20,000 frames for each background. It rounds +0.6 rightly up to 2.8 photons, in place of 2.
But a module that is 0.4 low, which is stored rightly today, was shifted in 2% of frames at 4 photons and 4% at 4.5. So it was not built in.
