# N816: late frames got a later energy

**State.** Fixed.

**Found by.** A model that tested 0.5.0.

**How it showed.** Of 121 weak hits that were queued while the energy went from 8 to 16 keV, 61 were saved without pixels.

**Cause.** As for N815.

**Fix.** As for N815: the energy is one of the settings in doubt. The tester's case then passed on real processes.

**Test.** `tests/adapters/test_late_frames.py`.

**Cost.** See N815.
