# N3113: lanes stopped their reducers for a slow disk

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** On a busy machine with slow disks, half of the frames were never counted.

**Cause.** A lane leaves half of its cores to a node that lacks processors. With a share of under two cores, that refused even its first thread.
And the node blamed the processors because the simulator's throttled disk did not report its waiting as the device's time, as a real disk does.

**Fix.** A lone thread works for as much of the time as makes half of the lane's share. The simulated disk reports its time, and the node then names the disk.

| Option | Outcome |
|---|---|
| One thread always works | A machine that really lacks processors saved 82% of what it could, and `test_a_machine_saves_no_less_under_more_load` failed |
| The lone thread's share of time alone | The case left 25% of the frames uncounted, on a very busy machine |
| Also blame a disk that is saturated, or mostly busy | 32 to 49%. The node saw no time on the device at all, which showed the simulator's fault. Once that was mended the rule was needless |

**Test.** `test_a_lane_with_one_core_goes_on_reducing_beside_a_node_that_lacks_processors`. The case `lanes_stop_reducing_for_a_slow_disk` counted every frame in two runs.

**Cost.** On a very short machine, pixels give way to rows sooner.
