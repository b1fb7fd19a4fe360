# One correction overruled every later photon energy (N330, N336)

**Found by.** A model that reviewed the fix of [N231](N231-corrected-energy-ended-with-its-epoch.md), which caused it, on real processes.

**How it showed.** A file with a rounded energy corrected the beam centre. After a later move of the energy, none of 497 hits was indexed.

**Cause.** Any difference counted as a correction, and it overruled every frame from then on.

**Fix.** `science/energies.py`: a difference under 0.1% is none. In later epochs, only frames within 1% of the replaced value are overruled.

**Test.** `tests/ledger/test_photon_energy.py`. The case passes on real processes.

**What is left.** If the sender's wrong value is over 1% from the old geometry's, the correction holds only for the earlier epochs. Overruling all frames was the first fix, and caused this bug:
such a frame is just like one after a move of the energy. The same file has the expected failure.
