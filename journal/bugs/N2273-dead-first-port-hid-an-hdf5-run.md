# N2273: slsReceiver's HDF5 run could not be read if its first port had caught nothing

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested the file readers, with files of the real slsReceiver 10.0.0.

**How it showed.** The refusal said "'NoneType' object is not subscriptable". The same run as raw files was read.

**Cause.** The virtual dataset is as long as the first port's count of frames. When it is empty, it names no port's files.

**Fix.** The ports' files are then found by their names.

**Test.** `test_the_other_ports_are_read_if_the_first_caught_nothing` in `tests/adapters/test_jungfrau_hdf5.py`.

**Cost.** None.
