# N33: hits stayed in `unplaced/` after they had an epoch

- **Found by** a model that reviewed the export's fixes, and had not written them.
- **How it showed:** 336 hits were in the folder twice.
- **Cause:** The fix of 6.2 asked the map alone, and a run's last transition is lengthened only in its result.
- **Fix:** It goes by the same ends as the export does.
- **Test:** `adapters/export_whole::unplaced_hits_lose_their_file_once_a_last_transition_has_taken_them`.
- **Cost:** None.
