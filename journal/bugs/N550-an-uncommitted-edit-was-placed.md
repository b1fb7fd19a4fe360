# N550: nodes were told of an edit's place before it was committed

- **Found by** a model that reviewed the fix of N242 on real processes, and had not written it.
- **How it showed:** The store was down, `min_peaks` was raised in the file, and the edge nodes restarted. 490 of 945 acknowledged hits of the old epoch were stored as blanks.
- **Cause:** The agent placed the edit in its memory and told the nodes, which ceased to judge by both settings. Its successor placed the edit after the outage.
- **Fix:** The agent commits that place before it tells any node.
- **Test:** `test_an_edit_that_the_agent_cannot_commit_is_not_placed`, in `tests/edge/test_settings_of_capture.py`, and the finder's case.
- **Cost:** Frames are reduced twice until the store is back.
