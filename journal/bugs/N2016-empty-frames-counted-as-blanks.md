# N2016: HDF5 frames without any packet counted as blanks

**State.** Fixed.

**Found by.** A model that used 0.6.0 with facilities' files.

**How it showed.** Three lost hits were listed as blanks, without a note.

**Cause.** The rule for frames that are less than half there existed only in the reader of raw files.

**Fix.** Both readers now share it. See [reading slsReceiver's files](../slsreceiver-files.md).

**Test.** In `tests/adapters/test_jungfrau_hdf5.py`: `test_frames_of_which_no_packet_came_are_left_out`.

**Cost.** None.
