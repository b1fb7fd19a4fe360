# N649: durations and clock times are inferred from the counter

**State.** Open.

**Found by.** Models that tested other frame rates.

**How it showed.** A new rate takes up to 35 s to learn, none under 0.5 Hz is measured, and pauses near 2 s count or not. An epoch takes no small change
of rate after its first hour or a change of agent.

**Cause.** `frame_rate.py`, `epoch_rate.py` and `train_gaps.py` in `control/agent/counter/` have only the rises of the counter to go by.

**Attempt that failed.** Taking single frames at even intervals for no pauses measured rates down to 0.05 Hz. But the next series inherited the rate of a few
test shots, and was misdated (N1157), so it was undone. Times from the rows' `time_s` would replace most of those three files, but only where frames are
saved and `time_s` is a clock.

**Test.** `tests/control/test_slow_frame_rates.py` has expected failures for a rate of 0.3 Hz, and for a change of rate within a series.
