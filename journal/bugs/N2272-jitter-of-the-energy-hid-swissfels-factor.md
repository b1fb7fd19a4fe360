# N2272: a photon energy that jitters made SwissFEL's factor count for nothing

**State.** Fixed before it was released.

**Rank.** 1

**Found by.** A model that tested the file readers.

**How it showed.** The geometry took each frame's energy from the file. One outlier among 500 frames was enough, or a jitter of 0.4%. A geometry with `adu_per_photon = 1` then passed for values in keV, as in N2007. Without a scale in the geometry, the file was refused, also where 0.6.0 had read it rightly.

**Cause.** The scale was called unknown once the highest and lowest energy differed by 2%. A geometry is compared only with a known scale.

**Fix.** The median energy always gives the scale, so the geometry is always compared. That scale is used for the frames unless the middle 98% of their energies span over 10%. Such a file needs `adu_per_eV`, and the refusal gives its value.

**Test.** `test_swissfels_factor_holds_though_the_photon_energy_jitters_from_shot_to_shot` and the two after it, in `tests/adapters/test_file_fields.py`.

**Cost.** None.
