# N3557: unmasked pixels below zero lifted a bright module by whole photons

**State.** Open in part. [N1154](N1154-drift-rounded-the-wrong-way.md)'s third fix caused it.

**Found by.** A model that tested the fixes of others.

**How it showed.** With `Reducer` on synthetic frames of 5 to 20 photons a pixel, of whose pixels 0.3 to 3% read -1.5. All others were stored one
or two photons high, on a lone module without a flag. 0.7.0 stored them rightly.

**Cause.** Such pixels add variance and give counts below zero, which were the two signs of a fall.

**Fix.** The next count must also be commoner than the lowest, as it is for light. The finder's script, with 1%, passes.

**What is left.** With 3% of such pixels, one of several modules is still lifted, and flagged. In 0.7.0 that happened only in faint
light. The likely cause is `_drift_by_lowest`, which now also judges bright modules. With 0.3% at 20 photons, 1 of 3 frames of a lone
module was still lifted, without a flag. Masking the pixels should avoid both.

**Test.** `science/drifted_pedestal::faulty_pixels_below_zero_lift_no_others`. Two of its cases are expected failures.

**Cost.** None.

The fix of N3112, which caused this, is kept: that bug needed only an ordinary background, and made lanes lose frames.
