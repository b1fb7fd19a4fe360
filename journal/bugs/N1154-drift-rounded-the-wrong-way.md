# N1154: a drift is rounded the wrong way on a bright background

**State.** Open.

**Rank.** 3

**Found by.** A model that tested the fix of N1076, on real processes. It is older than that fix.

**How it showed.** With a drift of +0.6 photons under a background of 2.4, every stored frame was a photon too high. So was a chip of a module that had drifted alone, under 1.8.

**Cause.** The phase gives only -0.4, and on a bright background no whole photons were sought.

**Fix.** Any light leaves a least number of pixels empty, given those with one and two photons. A frame with far fewer is a photon higher.

**Test.** `test_a_drift_is_rounded_the_right_way_on_a_bright_background` in `tests/science/test_drifted_pedestal.py`. Its case of all modules failed before, and the tester's script passes for that. That of one module is expected to fail.

**Cost.** Three more passes over 4,096 samples of a bright frame.

**What is left.** One module alone, and a whole frame from about four photons a pixel. Their samples have too few empty pixels: a rule that acted on so few would now and then shift sound pixels.

**Tried.** Acting on 64 of a module's samples in place of 128, in a model of the rule with 20,000 frames for each background. It rounds +0.6 rightly up to 2.8 photons, in place of 2.
But a module that is 0.4 low, which is stored rightly today, was shifted in 2% of frames at 4 photons and 4% at 4.5. So it was not built in.
