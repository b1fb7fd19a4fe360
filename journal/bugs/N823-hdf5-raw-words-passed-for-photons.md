# N823: hdf5 raw words passed for photons

**State.** Fixed.

**Found by.** A model that tested 0.5.0.

**How it showed.** Without a calibration, all blanks were hits.

**Cause.** `detector type` was not read.

**Fix.** Type 3 shows raw words, which need a calibration. The tester's case then passed on real processes.

**Test.** `tests/adapters/test_jungfrau_hdf5.py`.

**Cost.** None known.
