# N1042: the stop of one move needs the active agent

**State.** Open.

**Rank.** 2

**Found by** a model that tested the fix of N658.

**How it showed.** With the store and the active agent dead, `stop_move` halted nothing. A plain stop did.

**Cause.** The stop names only the move. A standby knows neither its knobs nor whether it is still under way, and refuses.

**Fix.** None was tried. Halting every knob would hit other people's moves, which `only` promises to leave. A standby must learn of the move under way.

**Test.** `tests/control/test_halts.py::test_the_stop_of_one_move_halts_it_without_the_store_and_the_active_agent`, an expected failure.
