# N623: raw frames were lost in rolling restarts

**State.** Fixed.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** In one run of four, with two edge nodes on starved cores, 7 raw frames passed their window of 30 s and were
reported lost. It repeats at will when each restart outlasts the window: on real processes, with a window of 5 s and each node
away for over 8 s, 260 of 1,706 frames were lost.

**Cause.** A node that reached no other took no frames, though its own disk had room. A lane keeps records for 60 s, but raw
frames only for `window_s`.

**Fix.** Such a node keeps first copies, also of raw blocks, and makes the second when a partner returns. The lane lets go of the
pixels at the end of their window, and waits 60 s for the answer. The node does not hand the record back, since alone it cannot
know whether its settings are still in force. That is checked with the second copy, as always. The archive does not give way to
copies that cannot be made.

**Test.** `tests/edge/test_rows_ahead.py`: `test_pixels_get_a_first_copy_while_only_one_node_runs` and
`test_restarts_of_both_nodes_in_turn_cost_no_frame_though_each_outlasts_the_window`, both seen failing without the fix. The run on
real processes then had all 2,000 frames acknowledged and on both disks. It did not edit the settings. The first version failed
`test_settings_of_capture.py`, because the agent took a kept frame for a saved one. Nodes now name those as `unsaved`.

**Cost.** The lone node's disk fills. Some blocks are stored twice when the partner returns. If the node that kept a raw block
restarts before it answers, and the window has passed, the lane calls `on_lost`, says that one copy exists, and repair makes the
second.

The first version caused N1121. Now a node keeps nothing while two others are merely silent, which is part of N621.
