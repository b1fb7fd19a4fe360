# N490: weak patterns close around the beam were taken for salt

- **Found by** the model that fixed N352, in a sweep of peak lists.
- **How it showed:** Of 300 randomly oriented crystals that diffract to 7 Å, 11 were dropped on 2048 x 2048 at 30 mm, and 2 on 4096 x 4096 at 50 mm.
- **Cause:** An edge node compares the recent peaks at a radius with those around it. That neighbourhood was wider than the whole pattern, so every radius seemed crowded.
- **Fix:** It reaches a third of the radius at most. None is dropped now. Only the flags of new rows change.
- **Test:** `science/screens::weak_patterns_that_lie_close_around_the_beam_are_no_salt`. It was not run on a live cluster.
- **Cost:** At most two more of 200 frames of salt counted as hits in that sweep.
