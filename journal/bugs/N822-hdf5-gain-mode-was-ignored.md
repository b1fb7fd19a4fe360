# N822: hdf5 gain mode was ignored

**State.** Fixed.

**Found by.** A model that tested 0.5.0.

**How it showed.** High gain with a normal calibration gave 2.27 times the photons.

**Cause.** `detector specific 3` was not read.

**Fix.** It gives the settings, as a raw file's headers do. The tester's case then passed on real processes.

**Test.** `tests/adapters/test_jungfrau_hdf5.py`.

**Cost.** None known.
