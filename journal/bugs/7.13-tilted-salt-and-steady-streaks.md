# 7.13: salt on a tilted detector, and steady or crossed streaks, counted as hits

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** 60 of 60 frames of salt, and 40 of 40 blanks with fringes, were hits under a warning that said they were not. Two crossed lines of knots did the same.
- **Cause:** Edge nodes looked for rings at a made-up distance, which suits only a flat detector. A pattern that stayed in place never vouched for itself, even on a line.
  Only one line was fitted.
- **Fix:** A detector that is not flat and square to the beam is viewed at the geometry's distance. A steady line vouches for itself. Once artefacts recur, two lines
  that hold four peaks in five are set aside.
- **Test:** `science/screens::salt_on_a_tilted_detector_is_no_hit` and `::the_steady_knots_of_one_streak_or_two_are_no_hit_but_a_crystal_among_them_is`.
- **Still open:** `::salt_on_a_tilted_detector_that_has_moved_is_no_hit` is an expected failure, and no fix was tried. A reducer does not know the epoch's distance, and at a tilt
  of 15 degrees it would need it to about 2%.
- **Cost:** A search for two lines in each hit at the edge, and in flagged ones at the ledger.
