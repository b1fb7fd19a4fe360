# N32: one of two exports into a folder failed on a healthy cluster

- **Found by** a model that reviewed the export's fixes, and had not written them.
- **How it showed:** `holds other hits, N of which no node gives now`, when a lane was late or the other export had no pixels.
- **Cause:** The fix of 6.3 compared a file from a later map with the hits of this export's shorter part.
- **Fix:** A part reaches as far as the receipt of the same files does.
- **Test:** `adapters/export_whole::an_export_with_an_older_map_adds_late_hits_to_the_longer_file_of_another`.
- **Cost:** None.
