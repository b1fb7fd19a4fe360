# N4002: on busy cores, a lane still idles for a node behind a narrow path

**State.** Open. No fix was tried.

**Rank.** 3

**Found by.** A model that ran the case of [N3826](N3826-a-lane-idled-for-a-node-behind-a-narrow-path.md) again, on cores that other work shared.

**How it showed.** With 30 Mbit/s from the lanes to nodes on their own machine, half of 12,000 frames went missing in two runs, and a lane used under 0.4 cores.
With the path between the nodes narrowed instead, on the same busy cores, every frame was counted.

**Cause.** On any busy machine, a lane's threads and its node both wait for a core at times. The lane then halves its reducer for late records, and does not ask whether the path delays them.

**Proposed fix.** Give way only while TCP shows that the path to the node is free, as a node does for its partner. That must first be measured on a full loopback, where the lane has to go on giving way.

**Test.** `test_a_lane_whose_threads_sometimes_wait_for_a_core_does_not_hold_them_back_for_a_narrow_path` is expected to fail.
