# N1031: mixed builds gave no run in an outage

**State.** Fixed.

**Found by.** A model that tested the register of runs.

**How it showed.** With agent and gateway of different releases, 0 of 2,396 frames of a new series were saved in an outage. It was never released.

**Cause.** An old agent does not use the register, and a new one sent no permit.

**Fix.** A new counter takes the permit of an old agent, and a new agent gives one to a counter that asks (`control/run_permits.py`). Meanwhile the
register is told to stay above all that the permit allows. The claims of 0.5.0 are not back: a new gateway that restarts during an outage of old
agents waits for them, which is N630 of that release.

**Test.** `tests/control/test_runs_without_agents.py`, `test_the_run_of_a_series_in_an_outage_of_an_agent_of_the_last_release` and the one after it,
seen failing without the fix. The case passes on real processes of both releases.

**Cost.** Run numbers jump by 20,000 whenever a permit ends, which may happen more than once in an upgrade.
