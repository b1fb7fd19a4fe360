# N1202: a forgotten series is dated by when it is found

**State.** Beyond fixing, in what is left. Two models that did not write the code checked the argument: see [the limits](../limits.md#a-second-check).

**Found by.** A model that tested the register of runs.

**How it showed.** Its clock times are late by the rest of the outage. Its frames count, in a transition.

**Cause.** No counter remembers it, and the origin of `time_s` may differ from series to series.

**Fix.** In part. The register of runs keeps the clock time of each entry. A forgotten series is dated from then, and its epoch says so in a warning.
That also gives clock times to epochs with the cause `late`, which had none.

**What is left.** A series that waited for a trigger, or paused, is dated early by as much. The register tells the times of 64 series, and those of release 0.5 are not in it.

**Test.** `control/runs_without_agents::a_forgotten_series_has_its_true_clock_time` and `control/late_epochs::a_late_epoch_has_a_clock_time` were expected
failures, and pass. The first has a new one, for a late trigger.

**Cost.** Up to 1 KB more in each answer of the register.
