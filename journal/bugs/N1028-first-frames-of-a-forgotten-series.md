# N1028: the first frames of a forgotten series got no epoch

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested the register of runs.

**How it showed.** Frames below the first one found stayed in no epoch.

**Cause.** An idle detector gave the run an empty steady epoch, so it was not taken for forgotten.

**Fix.** Empty epochs are ignored, and the newest runs go by their ids.

**Test.** `tests/control/test_runs_without_agents.py`, `test_a_long_forgotten_series_is_counted_whole_though_the_detector_is_not_armed_again`.

**Cost.** None.

The tester's case passes only when its checker sorts a run's epochs by first frame. As written, it expects them in that order by number.
