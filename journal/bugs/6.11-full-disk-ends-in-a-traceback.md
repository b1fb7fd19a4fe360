# 6.11: a full disk ended `export` with a traceback

- **Found by** a model that tested the operator's tools, and had not written the code.
- **How it showed:** About 100 lines from h5py, and once a segmentation fault.
- **Cause:** HDF5 cannot close a file after a failed write.
- **Fix:** HDF5 writes through a file object that keeps the first error to itself. The writer raises it after each group of hits, and after closing.
- **Test:** `adapters/export_whole::a_machine_with_a_label_is_exported_and_a_full_disk_is_named`.
- **Cost:** Each of HDF5's writes passes through Python.
