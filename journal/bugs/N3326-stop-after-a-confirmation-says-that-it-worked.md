# N3326: a stop after a confirmation said that it had worked

**State.** Fixed.

**Found by.** A model that tested the clients on real processes.

**How it showed.** A stop came during a manual knob's lag. It exited with 0, and the confirmation was marked as stopped.
The new value came into force all the same.

**Cause.** Only stops of motors and of reductions could be marked as too late.

**Fix.** A person has said that the knob is set, so the stop is too late, and says so at once. The confirmation settles.
A second stop in the same transition is too late too.

**Test.** `tests/control/test_manual.py`, `test_a_stop_after_the_confirmation_says_that_it_came_too_late`. In the
tester's script the stop exits with 1.

**Cost.** None.
