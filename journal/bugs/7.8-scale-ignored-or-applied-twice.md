# 7.8: a file's scale was ignored, or applied twice

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** Pixels 20 times too high; every crystal vetoed with `--adu-per-photon`; ADU taken for photons under a geometry without a scale.
- **Cause:** The standard's name was not known, and three places each decided a part.
- **Fix:** `replay` takes the first source in one order, and tells the reader which of the file's corrections still apply. `calibrate` reads raw
  words.
- **Test:** `adapters/scales_and_layouts::the_standards_name_for_the_scale_is_read` and the two after it.
- **Cost:** A calibration that 0.3.0 made from NXmx darks with an offset or a scale must be made again.
