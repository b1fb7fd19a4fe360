# N2603: the agent waited behind the edge nodes for a core

**State.** Fixed.

**Rank.** 3

**Found by.** A model that had not written the code, with a drill of 30 s at 10 kHz on eight cores.

**How it showed.** In two runs of three, a transition took in over 150 ms of settled frames: 0.16 s, and 0.25 s on a busy host. Release 0.6.0 kept the limit in all three, run in turn.

**Cause.** Inferred, not shown by a trace. Edge nodes had been given a niceness of -15, and the agent and the store had not. So on a shared machine they waited behind pixels, and Stop with them.

**Fix.** Both run as far ahead as an edge node.

**Test.** `test_the_agent_and_the_store_do_not_wait_behind_an_edge_node` in `tests/deploy/test_process.py`. It shows the fault only with the privilege to lower a niceness.
