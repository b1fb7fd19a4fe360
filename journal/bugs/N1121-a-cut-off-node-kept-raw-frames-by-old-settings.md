# N1121: a cut-off node kept raw frames by old settings

**State.** Fixed.

**Found by.** A model that tested the fix of N623 and had not written it.

**How it showed.** A raw lane and one of three nodes were cut off while `min_peaks` changed. Up to 1,029 of 2,381 frames counted
by the old threshold. No release had this.

**Cause.** The fix of N623 let that node store what it had reduced. Those records later competed with the right ones.

**Fix.** A change needs two edge nodes. So a lone node keeps frames only if at most one other may be running: it has only one
partner, or the others refuse connections.

**Test.** `test_a_node_keeps_no_raw_frames_while_two_silent_ones_may_have_changed_the_settings` in
`tests/edge/test_rows_ahead.py`, seen failing without the fix.

**Cost.** A node that is cut off from two or more keeps no first copies, as in 0.5.0.

**Rank.** 2
