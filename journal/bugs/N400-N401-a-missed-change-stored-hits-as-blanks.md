# N400, N401: a node that had missed a change stored hits as blanks

- **Found by** a model that tested the core on real processes.
- **How it showed:** An edge node was paused while `min_peaks` was lowered, and reduced raw frames with the old value until it had loaded the new: up to 14 of 530 acknowledged hits lost their pixels.
  One that was down, and started while store and agent were away, lost 130 of 1,198.
- **Cause:** A node used what it had loaded, even when it knew that to be old. It never asked whether it had missed anything, unless the store answered at its start.
- **Fix:** A node whose reducer is not the one in force judges each frame by both, as for [an edit](N242-frames-in-doubt-lost-their-pixels.md). After a start or a pause of about 1 s, it refuses raw frames until it has asked the store or the witness (`edge/in_force.py`).
  If neither answers, it takes frames and goes on asking. It does not adopt what the witness says, since the last entry may never be committed.
- **Test:** `test_a_node_that_has_missed_a_change_stores_no_hit_as_a_blank`, in `tests/edge/test_settings_of_capture.py`, and both of the finder's cases.
- **Cost:** Without the store, raw frames wait for 0.5 to 3 s after a start or a pause. A node that differs from its epoch takes twice as long over them.
- **Later:** A node that runs on, but is cut off from the agent, asks the other edge nodes every 0.05 s while no agent speaks. That case was tried only in virtual time.
  Asking the witness so often was rejected as too costly. So was keeping all pixels or refusing raw frames, since a node cannot tell being cut off from a hutch whose agents are down.
- **What is left:** Such a node hears of a change up to 0.05 s after the others. The last case of the test shows that, as an expected failure.
