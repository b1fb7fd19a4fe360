# N3102: a lane that heard late of a lower threshold stored hits as blanks

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** Packets reached a lane 1.5 s late. After `min_peaks` was lowered, over a second of acknowledged hits had neither peaks nor pixels.

**Cause.** The lane dated a node's word by its arrival, and the node waits only 0.02 s for lanes to switch. A delay of under 1 s did the same harm, since doubt began only then.

**Fix.** A lane is in doubt from when it has loaded a change until it hears of the switch. Nodes already wait for that loading. The near misses of that time do not give way to hits.
A word is dated by the node's clock, from the dialling or from the sending of a block that it answers (`sending/delay.py`). No message has changed.

Doubt alone failed on real processes, with 79 of 497 hits lost: the lane found no room for near misses on the slow path, and only counted them.

**Test.** The last three tests of `tests/edge/test_missed_changes.py`. The case `slow_path_to_a_lane_drops_hits_after_a_threshold` gives 0 of 471.

**Cost.** Frames with three peaks keep their pixels around each change. After a command that fails, that lasts for 2 s (N3511). The reducer's allowance for near misses still bounds them.

**What is left.** That allowance can be used up. A turn of `photon_ev` by hand has no loading, so a path that is 0.25 to 1 s late is not covered there.
