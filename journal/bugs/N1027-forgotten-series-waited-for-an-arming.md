# N1027: a forgotten last series was not counted

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the register of runs.

**How it showed.** 0 of 539 acknowledged frames were counted until the next arming. It was never released.

**Cause.** The search ended after the first reading, so its count was doubted as a leap, and it was not offered again.

**Fix.** A reading always waits briefly for the search, and a forgotten series counts as never read.

**Test.** `tests/control/test_runs_without_agents.py`, `test_a_long_forgotten_series_is_counted_whole_though_the_detector_is_not_armed_again`.

**Cost.** None.
