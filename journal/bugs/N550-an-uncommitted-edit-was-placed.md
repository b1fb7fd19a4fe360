# N550: nodes were told of an edit's place before it was committed

- **Found by** a model that reviewed the fix of N242 on real processes, and had not written it.
- **How it showed:** The store was down, `min_peaks` was raised in the file, and the edge nodes restarted. 490 of 945 acknowledged hits of the old epoch were stored as blanks.
- **Cause:** The agent placed the edit in its memory and told the nodes, which ceased to judge by both settings. Its successor placed the edit after the outage.
- **Fix:** The agent commits that place before it tells any node.
- **Test:** `test_an_edit_that_the_agent_cannot_commit_is_not_placed`, in `tests/edge/test_settings_of_capture.py`, and the finder's case.
- **Cost:** Frames are reduced twice until the store is back.

## N553: that fix kept a lowered threshold from the nodes

- **Found by** the same model.
- **How it showed:** The store hung, the agent chose the edit's place, and the commit landed seconds later. The new epoch's first 5 s lost their weak hits, 208 of 691.
- **Fix:** The agent chooses the place only after a commit has gone through.
- **Test:** `test_no_edit_begins_while_the_store_hangs`, and the finder's case.
