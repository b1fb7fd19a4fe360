# N1042: the stop of one move needed the active agent

**State.** Fixed.

**Rank.** 2

**Found by** a model that tested the fix of N658.

**How it showed.** With the store and the active agent dead, `stop_move` halted nothing. A plain stop did.

**Cause.** The stop names only the move. A standby knew neither its knobs nor whether it was still under way, and refused.

**Fix.** Every agent follows the move under way in the store, and keeps it on its disk. A standby halts that move's knobs, unless an active agent says within 0.25 s that it has ended,
the gateway has made a later move, or a motor record has another target.

Halting every knob was no option, since `only` promises to leave other people's moves. So an agent that has not reached the store since before the move still refuses, and the reply then does not say that the motors were told.

**Test.** In `tests/control/test_halts.py`: `test_the_stop_of_one_move_halts_it_without_the_store_and_the_active_agent` (killed, paused, restarted) and `test_a_standby_halts_the_record_of_one_move_unless_it_has_another_target`
were seen to fail without the fix. `test_a_standby_halts_nothing_but_the_move_that_is_named` guards the other side. The finder's case failed on real processes before, and passed after. No real IOC took part.

**Cost.** One more watch of the store for each agent, and two small synced writes for each move, which nothing waits for.
