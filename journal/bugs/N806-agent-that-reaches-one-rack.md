# N806: an agent that reached one rack of three kept its lease

**State.** Fixed.

**Found by.** A model that tested release 0.5.0.

**How it showed.** Results were still stale after 32 s, and a stop gave `unknown`, beside a standby that reached every rack.

**Cause.** The probe took any two edge nodes for a path. A commit refuses two of one dispensable domain.

**Fix.** Both go by `can_keep`. The probe asks the nodes which domains are dispensable. Results were fresh again after 1.8 s.

**Test.** `tests/control/test_dead_racks.py`, `test_an_agent_that_reaches_one_of_three_racks_hands_over`. The tester's case passed on real processes, in one run.

**Cost.** A probe waits for a node's watermark write.
