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

**The rest.** A narrowed table, a map and values from `add_values` could still lack what only the silent nodes held, without a word. Each piece and each map now names the nodes that were
silent. The map says so in its words, and `client.frames()` warns. `test_a_paused_edge_node_does_not_hold_a_call_up_beyond_the_clients_patience` and `tests/shots/test_client_tables.py` show that.
