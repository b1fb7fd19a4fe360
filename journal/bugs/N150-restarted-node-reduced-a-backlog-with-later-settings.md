# A restarted edge node reduced a backlog with later settings

**Found by.** A model, by reading the fix of 1.10.

**How it showed.** Raw frames from before a rise of `min_peaks` reached a node that had restarted since. Their hits were acknowledged, and stored as
blanks. So were those from before a new mask, from before an edit of the cluster file, and from before three changes without any restart.

**Cause.** A node knew only the reducers that its own process had loaded, and gave older frames the oldest of them.

**Fix.** For such a frame the node looks up its epoch, and builds that reducer from the stored geometry and files (`edge/recall.py`). It refuses the
block meanwhile, so the lane may turn to another node. The agent now names the frame from which an edit applies. Until it has, a node that starts with edited
files takes the watermark for that frame.

Loading the earlier files again by their names was rejected, since a new mask often overwrites the old one.

**Test.** `test_frames_keep_their_settings_through_many_changes_and_a_restart_of_every_node` and the two after it, in
`tests/edge/test_settings_of_capture.py`.

**Cost.** The first such block waits for one read of the epoch map and one build, and its lane avoids that node for 0.2 s. A raw block whose window ends
meanwhile is dropped, and listed as missing.

**Later.** Without the store, the frame still got the oldest reducer at hand. See N242.
