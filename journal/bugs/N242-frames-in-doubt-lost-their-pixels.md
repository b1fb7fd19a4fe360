# N242: without the store, a waiting hit was stored as a blank

- **Found by** the developer of N150's fix, a model, who left it open.
- **How it showed:** A raw frame from before a rise of `min_peaks`, or a new mask, reached a restarted edge node while the store was away. It was acknowledged as a blank, without pixels.
- **Cause:** Only the store was asked for the frame's epoch. A frame whose settings were not known was vetoed like any other.
- **Fix:** If the store has not answered after 0.5 s, the node reads the epoch map from the witness, which lies on the edge nodes themselves. The frame then gets exactly its epoch's reducer.
  If that fails too, it keeps its pixels even as a blank. So do the raw frames of a node's first 10 s with edited settings, while no agent has said where the edit begins.
- **Test:** `test_frames_from_before_a_restart_keep_their_settings_though_the_store_is_away` and the next two, in `tests/edge/test_settings_of_capture.py`. The first replaces a test
  that accepted the later reducer. On real processes, with store and agent stopped, the late hit got its peaks and its epoch's version. The kept pixels were tried only in virtual time.
- **Cost:** Those blanks take disk and network.
- **What is left:** Without an agent, nobody knows which frames were captured before an edit. Such a frame is in no verdict. If it is a blank by the edited settings it is in no export, but `read_folder` gives its pixels.
- **Test of what is left:** `test_a_hit_from_before_an_edit_that_no_agent_has_placed_stays_a_hit`, an expected failure. It also shows that a frame which arrives after those 10 s loses its pixels.
  Keeping them for as long as no agent runs was not tried: every raw blank would be stored whole, and fill the disks.
