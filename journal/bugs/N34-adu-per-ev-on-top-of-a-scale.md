# N34: `adu_per_eV` was applied on top of a file's scale

- **Found by** a model that reviewed the fixes of files, and had not written them.
- **How it showed:** 0 hits of 8 crystals, with no note, when the geometry took its energy from the file.
- **Cause:** The fix of 7.8 asked whether the geometry has a scale before the energy was known, when `adu_per_eV` reads as 1.
- **Fix:** It asks once the file's energy is read.
- **Test:** `adapters/scales_and_layouts::so_does_an_adu_per_ev_whose_energy_comes_from_the_file`.
- **Cost:** None.
