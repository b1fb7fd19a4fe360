# N2260: slsReceiver's HDF5 runs of several files could not be read

**State.** Fixed.

**Found by.** A model that used 0.6.0 with facilities' files.

**How it showed.** Found while reading files of the real slsReceiver 10.0.0. With `rx_framesperfile 3` and 8 frames, or with any discarded frame, HDF5 failed with "src and dest dataspaces have different number of elements selected".

**Cause.** The virtual dataset maps the whole of a port's file onto fewer frames than that file has room for. It also ends after as many frames as the first port caught.

**Fix.** The ports' own files are read. See [reading slsReceiver's files](../slsreceiver-files.md).

**Test.** In `tests/adapters/test_jungfrau_hdf5.py`: `test_a_last_file_that_is_longer_than_the_master_expects_is_read` and `test_the_frames_beyond_the_masters_end_are_read_if_the_first_port_discarded_some`.

**Cost.** None.
