# N1031: mixed builds give no run in an outage

**State.** Open.

**Rank.** 2

**Found by.** A model that tested the register of runs.

**How it showed.** With agent and gateway of different releases, 0 of 2,396 frames of a new series were saved in an outage. With both on 0.5.0, nearly
all were.

**Cause.** An old agent does not use the register, and a new one sends no permit.

**Fix.** None. It would need the permits back. The frames wait in the sender, so upgrade agents and gateways close together.

**Test.** `tests/control/test_runs_without_agents.py`, `test_the_run_of_a_series_in_an_outage_of_an_agent_of_the_last_release`, whose second case is
an expected failure.
