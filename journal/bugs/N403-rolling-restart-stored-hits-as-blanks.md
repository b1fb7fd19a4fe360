# N403: a rolling restart after an edit stored hits as blanks

- **Found by** a model that tested the core on real processes, with no fault.
- **How it showed:** `min_peaks` was raised in the file, and the edge nodes were restarted one by one. Until the second restart, a quarter of the open epoch's hits were stored as blanks.
  The developer then found the mirror image: after a lowering, the new epoch lost hits until the last restart.
- **Cause:** A lane followed its preferred node, whether or not that had the settings in force.
- **Fix:** A node's news says when it differs, and lanes prefer one that does not. A lane that hears no other judges frames [by both settings](N242-frames-in-doubt-lost-their-pixels.md), or sends them raw if it lacks those in force.
- **Test:** `test_a_lane_loses_no_hit_of_either_epoch_while_edited_nodes_restart_one_by_one`, in `tests/edge/test_settings_of_capture.py`, and the finder's case.
- **Cost:** A lane that hears only nodes that differ takes two to eight times the CPU.
- **What is left:** An edit has no transition, so lanes that hear an unedited node switch some tenths of a second after its epoch has begun. Telling them first would only move that gap into the old epoch.
  On real processes a lowering cost 14 of 1,125 hits so. `test_the_first_frame_of_an_edits_epoch_gets_its_threshold` is an expected failure.
- **Tried for that, and undone:** A transition of 1 s at each edit. The same hits were still stored as blanks, only in the transition, and the edit's epoch no longer followed the old one, which failed four tests.
  Judging by both whenever any node differs was rejected: one node with a wrong file would keep every frame out of verdicts.
