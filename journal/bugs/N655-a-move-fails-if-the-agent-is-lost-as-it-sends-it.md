# N655: A move fails if the agent is lost as it sends it

**State.** Beyond fixing.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** An accepted move is not made, and fails with a warning.

**Cause.** A write to a motor record and its note cannot be one step.

**Fix.** None is possible. A knob at its old place may never have got the move, or a person may have put it back. Sending it again would
undo that person's turn.

**Test.** `control/late_moves::a_move_is_made_though_agent_and_gateway_are_lost_as_it_is_sent` is an expected failure.

**Cost.** None.

The argument was checked by reading, with no new run.
