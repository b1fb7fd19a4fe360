# N849: the MTZ had the typed cell and no wavelength

**State.** Fixed.

**Found by.** A model that tested the release.

**How it showed.** Crystals of 79 79 38 gave 78.2 79.4 37.4 90.3 89.8 90.1 in P43212, and a wavelength of 0.

**Cause.** The cell file's numbers were written.

**Fix.** The reference holds the seed's median wavelength, and its median metric after averaging each over the lattice's symmetry.

**Test.** `tests/refine/test_merged_truth.py`, `test_the_mtz_has_the_measured_cell_and_the_wavelength`.

**Cost.** None measured.
