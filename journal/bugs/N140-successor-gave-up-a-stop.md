# N140: a successor gave up a pending stop

**Found by.** A model that read the code. Another showed it on real processes.

**How it showed.** The gateway was away for longer than `move_timeout_s` with a stop pending, and the agent was replaced. The gateway came
back, and its motor ran on.

**Cause.** The rule that gives up an old move also took a command without targets.

**Fix.** A stop is never given up, as it never was by the agent that accepted it.

**Test.** `test_a_successor_sends_a_stop_however_long_it_has_waited` in `tests/control/test_stops.py`.

**Cost.** A stop from before a long outage halts whatever moves when that ends.
