# N3541: `replay` dropped cell 255 of detectors with hundreds of cells

**State.** Fixed before it was released.

**Found by.** A model that tested the fixes on real processes.

**How it showed.** A CXI file of unsigned counts with `cellId` 250 to 259, as from an AGIPD, gave 9 of 10 frames.

**Cause.** The fix of [N3165](N3165-a-missed-burst-frame-refused-the-file.md) took 255 for a missed frame in any file.

**Fix.** It does so only if all other cells are among a JUNGFRAU's 16. If there is no other cell, the pixels decide, since those of a missed frame are zeros.

**Test.** `test_cell_255_is_an_ordinary_one_in_a_detector_with_hundreds_of_cells`. The case `cell-255-of-other-detectors-is-dropped` failed before, and passes unchanged.

**Cost.** One frame is read for that. Its test is `test_a_file_of_cell_255_alone_is_refused_only_if_its_pixels_are_zeros`.
