# N2741: a table silently lacked the frames that only silent nodes had

**State.** Fixed.

**Rank.** 2

**Found by.** A model that had not written the code, by reading it against the promise that a table has every saved frame.

**How it showed.** `client.frames()` and `GET /frames` succeeded with only some of an epoch's frames, in two cases. Each needs two faults.

- One rack was down, so both copies went to the other. Then that one fell silent, and the first returned.
- One edge node's disk was replaced, and its partner was silent before the repair.

No frame was lost, and the table was whole again once the silent nodes answered.

**Cause.** The reader did without one silent node or one silent rack, since another should have the second copy.

**Fix.** While any edge node is silent, a table may have no more gaps in an epoch than that epoch's result has uncounted frames. Otherwise the API answers 503, and names the nodes.
Refusing every table while a node is silent would have been simpler, but one dead node would then stop all analysis until it is retired.

**Test.** `test_a_table_is_refused_while_only_silent_nodes_have_some_of_its_frames` in `tests/shots/test_faults.py` failed in both cases before.

**What is left.** In those two cases, a table that is narrowed by `first_frame` or `end_frame` can still lack as many frames as the rest of its epoch has missing.
Values from `add_values` that only the silent nodes have read as missing. A map says how many frames it has read, and is not refused.

A table that is refused after its first piece has been sent ends with a broken connection, and with a traceback in the API's log. The client then raises `Unreachable` without the nodes' names, and never returns the short table.
