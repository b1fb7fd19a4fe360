# N3511: after a failed change, near misses crowded out hits

**State.** Fixed.

**Found by.** A model that tested the fix of N3102 on real processes.

**How it showed.** A mask was steered that one edge machine lacked, so the move failed. Near misses then filled the disks, and 421 of 933 hits were not acknowledged.

**Cause.** While a lane expects a change, its near misses give way to no hit. Nodes kept a failed change loaded for `move_timeout_s`, which is two minutes.

**Fix.** An agent's surveys show whether a change is under way. A node drops what it has loaded once they have denied that for 2 s, since a single survey may be older than the change. No message has changed.

**Test.** `test_a_lane_stops_expecting_a_change_that_was_given_up`, and `test_a_lane_expects_a_change_for_as_long_as_it_is_under_way` for the opposite. The finder's script gives no unacknowledged hit.

**Cost.** None. Near misses still give way to no hit while a change is under way, and for 2 s after it has failed.
