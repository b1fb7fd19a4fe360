# N3643: an opening of the store waited for retired nodes

**State.** Fixed.

**Found by.** A model whose change of the agent's timing made a test fail. It was seen only in virtual time.

**How it showed.** A rack of two edge nodes had been retired. After a power loss of the store, the agents and the other edge nodes, the store opened after 10 s in place of one.

**Cause.** The agent began to read the control log before it had heard of the retirement. It learnt of it from the first answers, but looked at the list of members again only when it had given up on the silent nodes.

**Fix.** A change of that list ends the wait (`control/log/control_log.py`).

**Test.** `test_the_sealed_store_opens_once_the_dead_rack_is_retired` in `tests/control/test_lone_rack.py`, unchanged. One of its cases fails without the fix.

**Cost.** None.

**Rank.** 3
