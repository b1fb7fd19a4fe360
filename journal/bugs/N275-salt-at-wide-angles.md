# Salt counted as hits on a tilted detector that had moved very close

**Found by.** The model that fixed [7.13](7.13-tilted-salt-and-steady-streaks.md).

**How it showed.** With a tilt of 30° at 55 or 70 mm, 200 of 200 frames of salt were hits.

**Cause.** No distance was tried at which the detector's corners lie beyond 68°.

**Fix.** The search goes to 80°. Then 5 and 3 of the 200 count.

**Test.** `science/screens::salt_on_a_steeply_tilted_detector_that_has_moved_very_close_is_no_hit`. It was not run on a live cluster.

**Cost.** The search tries 2.4 times as many distances. A flat detector has none.
