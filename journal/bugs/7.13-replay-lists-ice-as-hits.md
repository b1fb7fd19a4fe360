# 7.13: `replay` listed frames of ice as hits

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** 20 frames were hits, beside a total of 5.
- **Cause:** The list read the stored flag, and the total came from the ledger's screening.
- **Fix:** The list uses the ledger's own marks.
- **Test:** `adapters/replay_report::a_frame_of_ice_is_not_listed_as_a_hit`.
- **Cost:** None.
