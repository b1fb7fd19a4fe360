# `replay` ignored a scale between 0.75 and 1.25

**Found by.** A model that tested replays on real processes.

**How it showed.** With `--adu-per-photon 1.25`, exported counts were 1.25 times the truth.

**Cause.** The slack that is meant for a counter's `adu_per_eV` applied to every scale.

**Fix.** A replay applies any `adu_per_photon` but 1.

**Test.** `adapters/scales_and_layouts::a_scale_near_one_is_applied_once`. The case passes on real processes.

**Cost.** None.
