# N543: a panel far behind the others made the knots of a streak count as hits

- **Found by** a model that reviewed the fix of N352, which caused it.
- **How it showed:** With a small panel 2 m behind one at 120 mm, 60 of 60 frames with only the knots of a streak were hits, and the warning `streak` was gone. Before that fix, 5 were.
- **Cause:** A pixel's width was taken at the median depth of all corners, which lay between the two planes. So pixels seemed nine times too fine for the knots to lie on a line.
- **Fix:** The depth is no more than that at which the first panel's plane meets the beam. Panels that are square to the beam thus get the width that they had before N352.
- **Test:** `science/screens::the_knots_of_a_streak_are_no_hit_on_a_detector_with_a_small_panel_far_behind`. The case passes on real processes.
  The tests of real data could not be run. The depth lies between those before and after N352, which agree on the 11 real geometries.
- **Cost:** None.
