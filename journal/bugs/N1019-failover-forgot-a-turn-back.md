# N1019: failover forgot a turn back

**State.** Fixed.

**Rank.** 1

**Found by** a model that tested the first fixes.

**How it showed.** A tune undid a turn back by hand if the agent failed over during the knob's lag.

**Cause.** Only the lost agent had seen the knob leave.

**Fix.** A successor takes the knobs of a move that was sent to have left.

**Test.** `tests/api/test_tune_endings.py::test_a_turn_back_by_hand_ends_it_though_no_agent_saw_the_knob_leave`

**Cost.** A motor that never starts is called moved by hand, if the agent fails over meanwhile.
