# 7.11: a counter's pixels were divided by a rough `adu_per_eV`

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** Strong pixels lost 22%, and counts of 1 and 2 nothing.
- **Cause:** The geometry's scale beat the file's word that it counts photons.
- **Fix:** For a CBF that names a counter, `adu_per_eV` is not applied, with a note.
- **Test:** `adapters/scales_and_layouts::a_counters_pixels_are_not_divided_by_a_rough_adu_per_ev`.
- **Cost:** None.
