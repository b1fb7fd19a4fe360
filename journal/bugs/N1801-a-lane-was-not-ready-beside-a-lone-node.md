# N1801: a lane was not ready beside a lone node

**State.** Fixed.

**Found by.** A model that read the code.

**How it showed.** In virtual time: with one of two edge nodes down, `Lane.ready()` did not return. A sender that started then
offered nothing, though the node would have kept first copies.

**Cause.** `ready` did not know of the nodes that only keep first copies (N623).

**Fix.** Such a node makes the lane ready.

**Test.** `test_a_lane_is_ready_while_only_one_node_runs` in `tests/edge/test_rows_ahead.py`, seen failing without the fix.

**Cost.** None.

**Rank.** 3
