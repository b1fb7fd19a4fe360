# N1202: a forgotten series is dated by when it is found

**State.** Open.

**Found by.** A model that tested the register of runs.

**How it showed.** Its clock times are late by the rest of the outage. Its frames count, in a transition.

**Cause.** No counter remembers it, and the origin of `time_s` may differ from series to series.

**Fix.** None was attempted. The register would have to keep the time of each entry.

**Test.** `tests/control/test_runs_without_agents.py`, `test_a_forgotten_series_has_its_true_clock_time`, an expected failure.
