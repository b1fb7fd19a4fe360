# N1030: a half-upgraded cluster gave a series two runs

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the register of runs.

**How it showed.** 107 frames were missing from one run and counted in another. It was never released.

**Cause.** An agent of 0.5.0 chose the next run, and the gateway took another from the register.

**Fix.** A counter that was last read by such an agent leaves the runs to it.

**Test.** `tests/control/test_runs_without_agents.py`, `test_the_run_of_a_series_in_an_outage_of_an_agent_of_the_last_release`.

**Cost.** See N1031.
