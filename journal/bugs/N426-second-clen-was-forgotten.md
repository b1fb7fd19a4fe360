# N426: a second `clen` was forgotten in a file of many panels

- **Found by** a model that tested on real processes.
- **How it showed:** A `clen` stood before each of 20 panels, and the first three differed. All got the last, though a file of 12 panels was refused.
- **Cause:** Only a key's last 16 values were kept.
- **Fix:** All values of a file-wide key are kept.
- **Test:** `science/geometry::another_camera_length_is_refused_however_many_panels_follow_it`. The case is refused on real processes.
- **Cost:** None.
