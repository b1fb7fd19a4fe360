# N1521: a large step of the pedestal within a panel passes for a ring

**State.** Open.

**Rank.** 2

**Found by.** A model, while it tried to break its fix of [N1077](N1077-a-low-module-lit-a-closed-shutter.md).

**How it shows.** The first 70 rows of frames of floats are 0.9 photon high, and the shutter is closed. The rows have a background of 0.2 and a ring of 0.4, so neither the live view nor a tune takes them for dark.
In one run on real processes the background was 0.2 too, and the verdict stayed undecided. Nothing rules out a "Worse" without a beam monitor.

**Cause.** The tiles that the step crosses have a radial profile. So has a ring on a detector that blurs its photons, which must not be called dark.

**Tried.** Tiles in place of panels cured steps at the borders of chips. Dropping the test of the profile was not built: it would call such a detector dark under beam.

Leaving out every tile with twice the usual variance called light of up to 0.016 photons dark.

**A partial fix.** Tiles that vary more than their neighbouring pixels do are left out, since photons cannot cause that. It is done only if tiles differ in a way that no radial profile explains, and for at most a third of the sample.
Of 480 synthetic steps, of 0.3 to 1.8 photons in noise of 0.03 to 0.2, those that passed for light fell from 315 to 62. Light of 0.004 photons beside a step is still light.

**What is left.** A step near the frame's edge, which is nearly radial, and some steps in much noise.

**Cost.** Frames whose panels or tiles have unlike offsets, and some nearly empty ones, take three more passes over 4,096 samples. That was not timed on a quiet machine.
Of 54 synthetic set-ups with blurred photons, 15 are called dark in place of 14. The new one has 0.1 photons a pixel, blurred by two pixels, and is half in shadow.

**Test.** `test_a_closed_shutter_is_dark_though_the_pedestal_has_a_large_step_within_a_panel` in `tests/science/test_light.py`. Two cases failed before, and that of a strip is expected to fail. On real processes, a dark JUNGFRAU with 300 rows 0.9 photons high had a background of 0.034 and a ring of 0.089 before, and 0 after.
