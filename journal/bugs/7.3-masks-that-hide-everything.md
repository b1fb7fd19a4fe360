# 7.3: a mask or calibration that hid everything was accepted

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** An inverted mask in a geometry, or a calibration of NaN, vetoed every crystal in silence. A transposed mask was reshaped.
- **Cause:** Only `--mask` was checked.
- **Fix:** One check of the hidden share serves masks from every source, the calibration and their sum. One check of shape serves the geometry's maps.
- **Test:** `science/constants_and_masks::a_geometrys_mask_that_is_inverted_or_transposed_is_refused`,
  `::a_calibration_without_finite_constants_is_refused` and `adapters/scales_and_layouts::a_mask_in_the_data_file_that_hides_everything_is_refused`.
- **Cost:** A set-up that masks over 80% of its panels on purpose must use `no_index`, or smaller panels. A transposed square mask cannot be told from
  a right one.
