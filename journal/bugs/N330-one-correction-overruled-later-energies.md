# One correction overruled every later photon energy (N330, N336)

**Found by.** A model that reviewed the fix of [N231](N231-corrected-energy-ended-with-its-epoch.md), which caused it, on real processes.

**How it showed.** A file with a rounded energy corrected the beam centre. After a later move of the energy, none of 497 hits was indexed.

**Cause.** Any difference counted as a correction, and it overruled every frame from then on.

**Fix.** `science/energies.py`: a difference under 0.1% is none. In later epochs, only frames within 1% of the replaced value are overruled.

**Test.** `tests/ledger/test_photon_energy.py`. The case passes on real processes.

**Since then.** [N334](N334-corrected-energy-lapsed.md) has replaced the rule for later epochs, which lapsed in two cases.
