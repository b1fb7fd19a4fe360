# N2005: dials.sh split the merge by wavelength

**State.** Fixed.

**Found by.** A model that used 0.6.0 as a beamline would.

**How it showed.** With a jitter of 0.1% in the photon energy, `dials.sh` exited with 0, and its MTZ file had 17 sets of columns for 30 crystals. The fullest had 612 of 2,526 reflections.

**Cause.** The masters rightly give each shot's own wavelength. `dials.merge` takes wavelengths that differ by over 0.0001 A for different data sets.

**Fix.** After scaling, the script sorts each tag's crystals by wavelength, and cuts them at gaps of over 1%. Each group gets its mean wavelength, and the script prints its range.
A group needs 2% of the crystals and at least three, so that a stray shot gets no columns of its own.

A larger `wavelength_tolerance` was not used. DIALS measures it from a group's first shot, so any value that keeps two energies apart also splits the tails of a wide jitter.

**Test.** `tests/adapters/test_wavelengths_for_dials.py` runs the script's function without DIALS. With DIALS 3.26, the 30 crystals gave one set of columns with all 2,526 reflections.
With every second shot 3% higher in energy, they gave two.

**What is left.** Energies that are closer than 1%, such as two near an absorption edge, are merged unless the knob `photon_ev` or a tag tells them apart. `beamloop quality` does the same.

`crystfel.sh` was read, but not run, since CrystFEL could not be installed. Its geometry takes each shot's energy from the CXI file, and it runs one `partialator` that splits by tag alone.
