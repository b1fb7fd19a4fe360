# N821: hdf5 joined different shots

**State.** Fixed.

**Found by.** A model that tested 0.5.0.

**How it showed.** After one port discarded a frame, each later image held two shots.

**Cause.** slsReceiver joins by record, and the ports' headers were not read.

**Fix.** The file is refused, with the image and the cause, if numbers or timestamps disagree. The tester's case then passed on real processes.

**Test.** `tests/adapters/test_jungfrau_hdf5.py`.

**Cost.** Such a file is not joined again by number.
