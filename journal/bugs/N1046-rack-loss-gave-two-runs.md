# N1046: a rack's loss at an arming gave a series two runs

**State.** Fixed.

**Found by.** A model that tested the core after this round's first fixes.

**How it showed.** The agent committed run 2 and the gateway took run 4. About 140 frames were missing in one and counted in the other. It was never
released.

**Cause.** The fix of N1026 replaced any run whose home node was silent, even one that had been valid.

**Fix.** Before a valid run is used, the edge nodes are told that it is. They then never replace it. They keep that in memory, and the agent repeats
it every second.

**Test.** `tests/control/test_dead_racks.py`, `test_a_series_keeps_its_run_if_a_rack_dies_before_the_counter_is_told`, seen failing without the fix.
The case passes on real processes.

**Cost.** One more round trip at each arming.

**Attempts that failed.** Noting validity by number alone let two series share a run, in one seed of the register's test of cuts.
