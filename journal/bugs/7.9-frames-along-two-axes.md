# 7.9: `replay` read 4 of 20 frames

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** Data of (4, 5, rows, columns) gave 4 frames, with no note.
- **Cause:** A second axis was taken for thresholds, though the file named none.
- **Fix:** It is refused unless the file names channels or modules, or the geometry picks a layer.
- **Test:** `adapters/scales_and_layouts::a_second_axis_that_nothing_explains_is_refused`.
- **Cost:** Unnamed thresholds need `dim1 = 0` in a geometry.
