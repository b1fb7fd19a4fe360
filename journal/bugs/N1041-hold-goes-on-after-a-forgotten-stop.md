# N1041: a hold goes on after a forgotten stop

**State.** Open.

**Rank.** 2

**Found by** a model that tested the fix of N658.

**How it showed.** The store died during a hold. `steer --stop` halted the motors and gave up with `unknown`. The only agent was restarted with the store, and the hold moved again.

**Cause.** `Halting.undecided` is only in the agents' memory.

**Fix.** None was tried. An undecided stop must outlive the agents, without the store and without hitting a later move.

**Test.** `tests/api/test_tune_endings.py::test_a_stop_in_an_outage_ends_a_hold_though_every_agent_restarts`, an expected failure.
