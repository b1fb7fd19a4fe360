# N3167: slsReceiver's HDF5 files had the modules side by side

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** The manual's geometry was refused, and the refusal blamed it.

**Cause.** The reader kept the layout of the master's `data`.

**Fix.** The ports are stacked, as those of raw files are, unless the geometry is more than one module wide.

**Test.** `test_modules_that_lie_side_by_side_are_stacked_unless_the_geometry_is_so_wide`. The case `sls_hdf5_modules_side_by_side` passes.

**Cost.** `calibrate` needs `--geom` to keep them side by side.
