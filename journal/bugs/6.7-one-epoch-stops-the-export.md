# 6.7: one epoch stopped the whole export

- **Found by** models that tested the operator's tools, frames and the cluster, and had not written the code.
- **How it showed:** A distance of 0, frames of another size, or a NUL in a sample's name ended the export, and no later epoch was written.
- **Cause:** Any error ended the loop over the parts.
- **Fix:** A part's error is noted under its epoch, and the others are written. None of the three is an error any more: an impossible distance gives
  pixels without geometry, frames of another size go into `unplaced/`, and a NUL is replaced in HDF5's attribute only.
- **Test:** `adapters/export_whole::an_epoch_at_an_impossible_distance_or_with_a_nul_in_a_name_keeps_its_pixels` and
  `::hits_of_another_size_than_their_epochs_are_written_apart`.
- **Cost:** None.
