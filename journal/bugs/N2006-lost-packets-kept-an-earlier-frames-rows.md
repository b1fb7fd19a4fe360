# N2006: lost packets kept an earlier frame's rows in slsReceiver's HDF5 files

**State.** Fixed.

**Found by.** A model that used 0.6.0 with facilities' files.

**How it showed.** Without `rx_padding`, blanks that held an earlier hit's rows were indexed as hits.

**Cause.** The reader asked only whether any packet of a port had come.

**Fix.** Each port's `packets caught bit mask` masks the rows, as in raw files. See [reading slsReceiver's files](../slsreceiver-files.md).

**Test.** In `tests/adapters/test_jungfrau_hdf5.py`: `test_the_rows_of_lost_packets_are_masked_though_the_file_is_not_padded`.

**Cost.** None.
