# N707: scales and masks of facilities

**State.** Open.

**Rank.** 3

**Found by.** A model. It is a known issue of 0.5.0.

**How it showed.** Live, an `adu_per_photon` within 25% of 1 was not applied, so photons were wrong by as much. Unknown bits in a late frame's mask are refused only in mid-replay. No real file was tried.

**Cause.** Only a replay made a calibration of the scale.

**Tried.** A live cluster made the same one. That unmasked a counter's gaps (N1070), and was undone.

**What is left.** The scale, and the late refusal, which names its cause and stores nothing wrong. Reading every mask first would read a run twice. There was still no real file. `--ignore-field` and `--skip-absent` do what they are asked to.

**Test.** `test_a_live_cluster_applies_a_scale_near_one` in `tests/science/test_value_limits.py` and `test_unknown_bits_in_any_frames_mask_are_refused_before_the_replay` in `tests/adapters/test_file_fields.py` are expected to fail. No real process was run.

**Cost.** Such a cluster gets a new reduction version, and so a new epoch, once most edge nodes are upgraded.
