# N631: a change of gateway waited for a person

**State.** Fixed.

**Found by.** A model that tested counting.

**How it showed.** After a change of gateway, counting stood still while two edge nodes of different racks were silent and the others had restarted.

**Cause.** The agent had to learn the highest claim, which nodes held only in memory.

**Fix.** The edge nodes keep one register of runs: see [the design](../runs-without-agents.md#one-register-in-place-of-all-this). Claims are deleted.

**Test.** `tests/adapters/test_dectris_without_agents.py`, `test_a_standby_takes_over_with_two_dead_edge_nodes_though_the_others_have_just_restarted`.

**Cost.** Each arming waits for two round trips to the edge nodes and one sync.
