# N3305: a new agent gave an unsent move its whole time again

**State.** Fixed.

**Found by.** A model that tested the core under faults, on real processes.

**How it showed.** With `move_timeout_s = 10`, a gateway away for 16 s and an agent for 6 s, the motor moved 16.4 s after the
command was accepted.

**Cause.** The new agent timed the move from its own start.

**Fix.** It times an unsent move from its acceptance, by the stored time that already decides whether it is stale. A clock that is
behind can only give the move its whole time, as before.

**Test.** `control/halts::a_new_agent_does_not_give_an_unsent_move_its_whole_time_again`. The finder's script passes.

**Cost.** None.
