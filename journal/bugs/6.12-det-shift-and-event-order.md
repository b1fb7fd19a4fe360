# 6.12: the stream lacked `det_shift`, and events were out of order

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** CrystFEL's `stream2sol.py` failed on an export. Events followed the batches.
- **Cause:** The line was never written. Hits were written as they were fetched, and the batches of several lanes interleave.
- **Fix:** Each crystal has a shift of zero. A fetched hit waits until no earlier frame can follow.
- **Test:** `science/exported_geometry::each_crystal_of_a_stream_has_the_shift_that_crystfel_scripts_read`, and the order in
  `adapters/export_whole::hits_beyond_the_watermark_and_of_an_unknown_run_are_written_apart_and_in_order`.
- **Cost:** The pixels of overlapping batches wait in memory. `--no-pixels` refuses to write beside a CXI file of 0.3.0 whose order differs.
