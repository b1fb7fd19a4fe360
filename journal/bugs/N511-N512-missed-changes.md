# N511, N512: more ways to miss a change of settings

- **Found by** a model that reviewed the fix of N400 and N401 on real processes, and had not written it.
- **How it showed:** A node that had missed an edit started without the store, and lanes went back to its threshold: 438 of 1,482 acknowledged hits were stored as blanks (N511).
  A node that was paused for two changes reduced a backlog of the epoch between them with the first settings: 60 of 169 (N512).
- **Cause:** A node's news went by its own folder, and not by what it had found to be in force. And a node or lane took the change that it heard of for the only one.
- **Fix:** The news says that a node differs from what it has found, and it asks before it listens. Lanes prefer the later edit, and go back to an earlier one only for a node that is sure.
  A node or lane that had not loaded a change beforehand vouches for no frame before it, so those get their epoch's reducer. The developer found the lane's part, in virtual time.
- **Test:** `test_no_lane_goes_back_for_a_node_that_has_missed_a_change_and_starts_without_the_store` and the next, in `tests/edge/test_settings_of_capture.py`, and both of the finder's cases.
- **Cost:** A node that starts without the store takes frames up to 3 s later. Edge nodes have a new message, `AskInForce`.
- **Later:** A late answer of the store, or a higher order of another past, made a node differ for good. One model found the first by reading, and the one that fixed it found the second.
  The agent's word now prevails after 2 s. `test_what_a_node_has_heard_from_others_gives_way_to_the_agent` shows both. Another model showed the first on real processes (N551), and that case now passes.
- **Later (N552):** That model found that two edits with no frame between them looked equally new, so a node that had missed the second kept the first: 260 of 1,126 hits were stored as blanks.
  The store or witness now wins such a tie against the node's folder. `test_a_node_that_has_missed_the_second_of_two_edits_without_a_frame_between_them_finds_it` and the finder's case show it.
