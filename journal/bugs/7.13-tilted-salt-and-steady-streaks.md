# 7.13: salt on a tilted detector, and steady or crossed streaks, counted as hits

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** 60 of 60 frames of salt, and 40 of 40 blanks with fringes, were hits under a warning that said they were not. Two crossed lines of knots did the same.
- **Cause:** Edge nodes looked for rings at a made-up distance, which suits only a flat detector. A pattern that stayed in place never vouched for itself, even on a line.
  Only one line was fitted.
- **Fix:** A detector that is not flat and square to the beam is viewed at the geometry's distance. A steady line vouches for itself. Once artefacts recur, two lines
  that hold four peaks in five are set aside.
- **Test:** `science/screens::salt_on_a_tilted_detector_is_no_hit` and `::the_steady_knots_of_one_streak_or_two_are_no_hit_but_a_crystal_among_them_is`.
- **Once the detector has moved,** the geometry's distance gives no rings. `science/ring_distance.py` finds the distance at which the latest peaks crowd on rings, and the
  reducer takes it up. With tilts of 0.5 to 30° and distances of 70 to 200 mm, 1 to 7 of 200 frames of salt count. It does not seek distances at which the corners lie beyond 68°,
  so 30° at 70 mm failed. The test is `::salt_on_a_tilted_detector_that_has_moved_is_no_hit`. It costs nothing on a flat detector, and about 0.2 ms a hit at 15°.
  Only the flags of new rows change, so a recount of stored ones agrees.
- **Cost:** A search for two lines in each hit at the edge, and in flagged ones at the ledger.
