# N1521: a large step of the pedestal within a panel passes for a ring

**State.** Fixed, but for about 3% of the frames with a random step.

**Rank.** 2

**Found by.** A model, while it tried to break its fix of [N1077](N1077-a-low-module-lit-a-closed-shutter.md).

**How it shows.** The first 70 rows of frames of floats are 0.9 photon high, and the shutter is closed. The rows have a background of 0.2 and a ring of 0.4, so neither the live view nor a tune takes them for dark.
In one run on real processes the background was 0.2 too, and the verdict stayed undecided. Nothing rules out a "Worse" without a beam monitor.

**Cause.** The tiles that the step crosses have a radial profile. So has a ring on a detector that blurs its photons, which must not be called dark.

**Tried.** Tiles in place of panels cured steps at the borders of chips. Dropping the test of the profile was not built: it would call such a detector dark under beam.

Leaving out every tile with twice the usual variance called light of up to 0.016 photons dark.

**Tried and undone.** 4eef9295 left out tiles that vary more than their neighbouring pixels do. Of 480 synthetic steps, those that passed for light fell from 315 to 62.
But a model that tested it found lit frames stored as dark, without a warning. With photons blurred by 0.7 pixels, a ring at 0.15 photons a pixel and one panel 0.9 photons high, 225 of 639 were, against 9 of 609 before.
By reading, blurred photons also vary less between neighbours, so the best-lit tiles were left out as steps.

**Fix.** A frame whose pixels differ less from their last three values than from each other is judged again, against that past, in which a step cancels.
[The journal](../pedestal-tracking.md#light) has the numbers on lit and real frames, and the costs.

**The same mistake elsewhere.** On real processes the step also passed for the jet's ring, so dark frames counted as blanks, and the verdict read "Fewer hits". Steps at the borders of tiles did so too. The ring of such a frame is now cut before it is followed.

**Test.** In `tests/science/test_light.py`, `test_a_closed_shutter_is_dark_though_the_pedestal_has_a_large_step_within_a_panel` and `test_a_step_of_the_pedestal_does_not_pass_for_the_jet_behind_a_closed_shutter` failed before.
`test_a_step_of_the_pedestal_does_not_darken_faint_light` guards against the fault of the undone fix.

**What is left.** A step that runs around the beam looks like a ring without photon noise, and stays light. So does any step in a thread's first three faint frames.
