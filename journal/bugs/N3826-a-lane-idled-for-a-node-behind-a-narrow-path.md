# N3826: a lane left half of its cores idle for a node behind a narrow path

**State.** Fixed on quiet cores. It is [still open on busy ones](N4002-a-lane-on-busy-cores-idles-for-a-narrow-path.md).

**Rank.** 3

**Found by.** A model that tested the clients on real processes.

**How it showed.** With 30 Mbit/s from the lanes to nodes on their own machine, 3,792 of 12,010 frames went missing while each lane used half a core.

**Cause.** A lane halved its reducer whenever a record was late and its node said that it waited for a core. It did not ask whether its own threads were in the way.

**Fix.** It does so only while its threads wait for a core too. In the finder's script, every frame is then counted.

**Test.** `test_a_lane_whose_threads_never_wait_for_a_core_does_not_hold_them_back_for_a_slow_node`.

**Cost.** None is known.
