# N425: a `clen` that every panel overruled shifted a supplied distance

- **Found by** a model that tested on real processes.
- **How it showed:** With `clen = 0.193` and `p0/clen = 0.05`, `--distance-mm 351` put the panel at 208 mm.
- **Cause:** The file's value was the camera length, and the panel's became an offset from it.
- **Fix:** If every panel has its own, the first panel's is the camera length.
- **Test:** `science/geometry::a_camera_length_that_every_panel_overrules_shifts_no_supplied_distance`. The case passes on real processes.
- **Cost:** Such a file gives another reduction version than before. Stored geometries have no such lines.
