# N3327: a stop that came too late exited with 0 if over 3 s of the knob's lag were left

**State.** Fixed.

**Found by.** A model that tested the clients on real processes.

**How it showed.** `dilution` had arrived, with 15 s of lag to go. `steer --stop` exited with 0, and said that the
motors were not at rest yet.

**Cause.** The agent knew at once that the stop was too late, but wrote that into the stop's decision only after the
lag.

**Fix.** It is written as soon as it is known, and the command line waits no longer then.

**What is left.** A motor that brakes for over 3 s, and then reaches its target, still gets exit status 0, with the
words that the setting has not settled yet.

**Test.** `tests/control/test_late_moves.py`, `test_a_late_stop_says_so_before_the_knobs_lag_has_passed`. In the
tester's script the stop exits with 1.

**Cost.** None.

**An earlier case.** The set-up of `bluesky_starts_a_motor_after_stop` requires exit status 0 of just such a late stop,
so it no longer gets that far. A copy that requires status 1 and the words "too late" passes: nothing moves after the stop.
