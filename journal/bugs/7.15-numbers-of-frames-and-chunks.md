# 7.15: frames and chunks got other numbers

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** With the first data file absent, events were 1 to 166 off. `index` renumbered chunks, and took chunks without peak lists for
  blanks.
- **Cause:** An absent file was taken to hold the mean number of frames. The serial number was not read.
- **Fix:** The next file's `image_nr_low`, or its size, places it. A chunk keeps its serial number, and a hit without a peak list is refused.
- **Test:** `adapters/scales_and_layouts::frames_keep_their_numbers_when_the_first_file_is_absent`,
  `science/other_programs_files::a_chunk_that_is_written_again_keeps_its_serial_number` and `::a_stream_without_peak_lists_is_refused`.
- **Cost:** None.
