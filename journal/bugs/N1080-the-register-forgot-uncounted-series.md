# N1080: the register forgot series that were not counted yet

**State.** Fixed.

**Found by.** A model that tested the core.

**How it showed.** After 70 series in an outage of the agent, a gateway restarted without their runs. 31 got a second one. It was never released.

**Cause.** The register kept 64 series, and each new entry pushed out the next that was needed.

**Fix.** It keeps every series beyond the watermark, and the 64 before it.

**Test.** `control/runs_without_agents::the_series_of_a_long_outage_keep_the_runs_that_their_counter_has_forgotten`, which failed first. The finder's case passes on real processes.

**Cost.** The register's file grows by about 100 bytes with each series of an outage, and is written whole at each arming.

**Rank.** 2
