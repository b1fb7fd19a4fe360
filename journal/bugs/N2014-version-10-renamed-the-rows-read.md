# N2014: a partial readout of slsReceiver 10 was refused

**State.** Fixed.

**Found by.** A model that used 0.6.0 with facilities' files.

**How it showed.** The raw files of `readnrows 128` had "no frame of which at least half was caught".

**Cause.** Version 10 writes `Number of Rows`, where earlier ones wrote `Number of rows`.

**Fix.** Both are read, also from an HDF5 master. See [reading slsReceiver's files](../slsreceiver-files.md).

**Test.** In `tests/adapters/test_jungfrau_hdf5.py`: `test_a_raw_master_of_version_10_says_how_many_rows_were_read`.

**Cost.** None.
