# N832: tune undid a turn back

**State.** Fixed.

**Found by** a model that tested 0.5.0.

**How it showed.** A tune moved a knob away again after a person had turned it back during the tune's move.

**Cause.** The turn fell into the move's transition, so the epoch looked like that of a move which never started.

**Fix.** The agent notes which knobs it saw leave. One that is back, and not at its target, is `by_hand`. An agent that takes over in between takes the knobs of a move that was sent to have left.

**Test.** `tests/api/test_tune_endings.py::test_a_turn_back_by_hand_ends_it`, and `..._though_no_agent_saw_the_knob_leave`

**Cost.** A motor that falls back by itself is also called moved by hand. So is one that never starts, if the agent fails over meanwhile.
