# N20: an export during `reindex` deleted a transition's stream

- **Found by** a model that tested the operator's tools, and had not written the code.
- **How it showed:** Exit 0, and the `.stream` and `.geom` of a transition in which only the jet moved were gone until the new version was finished.
- **Cause:** The transition was taken at its result's version, and its neighbours at their newest.
- **Fix:** Geometries are compared as the epochs opened.
- **Test:** `adapters/transition_geometry::a_correction_that_has_not_reached_a_transition_moves_nothing`.
- **Cost:** None.
