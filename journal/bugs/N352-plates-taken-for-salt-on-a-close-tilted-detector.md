# N352: oriented plates are taken for salt on a close, tilted detector

- **Found by** a model that tested on real processes.
- **How it showed:** `beamloop replay` counted 8 of 60 stills of plates as hits, and warned of salt, though there was none. The cell was 150, 150 and 100 Å, with c along the beam.
  The detector was tilted by 30° at 55 mm. At 62 or 70 mm, or with a tilt of 15° or none, all 60 were hits, but the warning still came for 13 to 20% of the frames.
- **Cause:** Not found. The detector's near edge is 17 mm from the sample. The search before 97684a2 counted 9.
- **Fix:** Open. No fix was tried.
- **Test:** `test_plates_on_a_close_and_steeply_tilted_detector_are_no_salt` in `tests/science/test_screens.py`. It is an expected failure at 55 mm, and passes at 70 mm.
