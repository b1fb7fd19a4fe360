# 6.6: the exported distance lacked `coffset`, and panel groups were dropped

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** A distance of -0.47 m for 0.1 m. CrystFEL could not refine quadrants from the exported geometry.
- **Cause:** The CXI file got the bare camera length, and the parser kept no `group_` lines.
- **Fix:** The distance includes the panels' mean offset. The geometry keeps and writes its `group_` and `rigid_group_` lines.
- **Test:** `science/exported_geometry::the_distance_in_a_cxi_file_includes_the_panels_offset` and `::groups_of_panels_are_written_as_they_were_read`.
- **Cost:** A geometry with groups has a new stored text, so the first start opens one new epoch. Epochs that 0.3.0 stored have no groups to export.
