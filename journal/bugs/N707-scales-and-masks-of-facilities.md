# N707: scales and masks of facilities

**State.** Fixed.

**Rank.** 3

**Found by.** A model. It is a known issue of 0.5.0.

**How it showed.** Live, an `adu_per_photon` within 25% of 1 was not applied, so photons were wrong by as much. Unknown bits in a late frame's mask are refused only in mid-replay. No real file was tried.

**Cause.** Only a replay made a calibration of the scale.

**Tried.** A live cluster made the same one. That unmasked a counter's gaps (N1070), and was undone.

**Fix.** Without a calibration, the converter divides by the geometry's scale itself, so negative values stay flags. Every mask of an unknown writer is read before the replay.
`--ignore-field` and `--skip-absent` do what they are asked to. There was still no facility's file to try, which the manual says.

**Test.** `test_a_live_cluster_applies_a_scale_near_one` in `tests/science/test_value_limits.py` and `test_unknown_bits_in_any_frames_mask_are_refused_before_the_replay` in `tests/adapters/test_file_fields.py`, which were expected to fail. The script of N1070, with a scale of 0.99, passes on real processes.

**Cost.** Such a cluster gets a new reduction version. Such masks are read twice, so their replay starts later. Neither an upgrade with a scale nor that delay was measured.
