# N649: durations and clock times are inferred from the counter

**State.** Open.

**Found by.** Models that tested other frame rates.

**How it showed.** A new rate takes up to 35 s to learn, none under 0.5 Hz is measured, and pauses near 2 s count or not. An epoch takes no small change
of rate after its first hour or a change of agent.

**Cause.** `frame_rate.py`, `epoch_rate.py` and `train_gaps.py` in `control/agent/counter/` have only the rises of the counter to go by.

**Fix.** In part. Single frames that come at even intervals are no pauses, however far apart, so rates under 0.5 Hz are measured.

**What is left.** The rest. Times from the rows' `time_s` would replace most of those three files, but only where frames are saved and `time_s` is a clock.

**Test.** `tests/control/test_slow_frame_rates.py`. The rate of 0.3 Hz was an expected failure, and passes. A change of rate within a series is one now.
Not run on real processes.

**Cost.** Single test shots at even intervals are taken for the frame rate.
