# N352: oriented plates were taken for salt on a close, tilted detector

- **Found by** a model that tested on real processes.
- **How it showed:** `beamloop replay` counted 8 of 60 stills of plates as hits, and warned of salt, though there was none. The cell was 150, 150 and 100 Å, with c along the beam.
  The detector was tilted by 30° at 55 mm. The same happened after a move to that distance. On any detector, the warning came for 13 to 20% of such frames.
- **Cause:** A pixel's width was taken at the first corner, 17 mm from the sample. That made it three times too coarse, so no edge over 148 Å was tried as a lattice.
  And the lattice was looked for only in a frame that was about to be dropped, so one with half of its peaks on circles kept the finding.
- **Fix:** The depth is at least 95% of the detector's middle. A frame with half of its peaks on rings is tried for a lattice too.
- **Test:** In `science/screens`: `plates_on_a_close_and_steeply_tilted_detector_are_no_salt`, `plates_are_no_salt_on_a_tilted_detector_that_has_moved_very_close` and
  `plates_bring_no_warning_of_salt_but_salt_on_them_does`. The replay now gives 60 of 60, without a warning. Over 12 tilts and distances and 24 kinds of crystal, dropped
  frames fell from 1,088 to 3, which were [N490](N490-weak-patterns-near-the-beam-taken-for-salt.md). No real CPV or LD91 pattern is dropped, and the 11 real geometries keep their widths.
- **Cost:** `ledger/reading.py` has a new version. Earlier experiments keep their counts since [N542](N542-upgrade-changed-final-hits.md).
