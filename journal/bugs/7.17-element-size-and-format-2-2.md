# 7.17: Stream V2's element size was ignored, and format 2.2 was called malformed

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** Other pixels than were sent, with no error. Advice to remove a good chunk.
- **Cause:** The size was never read. Peak lists were taken to name a panel.
- **Fix:** Another element size is an unreadable image. In format 2.2 a peak's position gives its panel.
- **Test:** `science/other_programs_files::peak_lists_of_format_2_2_name_no_panels` and `adapters/stream_fields`.
- **Cost:** None.
