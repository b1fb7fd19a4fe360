# N698: the exported scripts had not been run

**State.** Fixed.

**Found by.** A model that gathered the known bugs by reading.

**How it shows.** `crystfel.sh` had never been run, and `dials.sh` failed with DIALS 3.26 under pandas 3 or numpy 2.4.

**Cause.** See N870 to N872 for the scripts' own faults. The versions are a matter of DIALS's installation.

**Fix.** After those fixes, 60 simulated stills of P 43 21 2 were replayed and exported. CrystFEL 0.12.0 integrated all 60 and wrote `merged.hkl`.
DIALS 3.26, with numpy 2.3.5 and pandas 2.3.3, wrote `merged_all.mtz` with a CC1/2 of 0.99. Both took the polarisation. The manual names the versions.

**Test.** None in the suite, which has neither program.

**Cost and limits.** DIALS was not tried again with the newer libraries.
