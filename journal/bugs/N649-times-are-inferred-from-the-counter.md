# N649: durations and clock times are inferred from the counter

**State.** Open, but smaller. A large change of an even rate is now known in about 5 s.

**Found by.** Models that tested other frame rates.

**How it showed.** A new rate took up to 35 s to learn, none under 0.5 Hz is measured, and pauses near 2 s count or not. An epoch takes no small change
of rate after its first hour or a change of agent.

**Cause.** `frame_rate.py`, `epoch_rate.py` and `train_gaps.py` in `control/agent/counter/` had only the rises of the counter to go by.

**Fix.** In part. The agent already reads the newest saved frame twice a second. If those frames keep to one pace for 4 s, and their `time_s` keeps step with the agent's clock, a pace that is
a quarter off the rate in force replaces it (`even_pace.py`). Pulse trains keep their mean rate. In virtual time, with 10 kHz declared, the epochs of 60 s added up to:

| Detector | Counter alone | With the timestamps |
|---|---|---|
| Slows to a quarter after 20 s | 45.5 s | 56.2 s |
| Speeds up fourfold after 20 s | 102.7 s | 73.0 s |
| 0.3 Hz | 0.0 s | The same. A trial that took any pace gave 60.0 s |

**What is left.** The frames of those first seconds keep the old rate, since the watermark has passed them and an epoch has one rate. The other three symptoms stay. The manual calls durations estimates.
With no saved frame and a counter that stalls for 0.7 s in every 1.3 s, the rate is still over 3% off after 4.5 s in 7 of 60 seeds, as in 0.6.0.
A whole cure would have the ledger add up `time_s` for each epoch, and every reader of `rate_hz` use that. It was not built.

**Attempts that failed.** Taking single frames at even intervals for no pauses measured rates down to 0.05 Hz. But the next series inherited the rate of a few
test shots, and was misdated (N1157), so it was undone. The timestamps' pace is not taken below 0.5 Hz for the same reason: faster frames that follow would be dated by counting back at it.
A first version bounded only the pace, and took triggers of ten frames, 3 s apart, for 3.3 Hz, which misdated them by 3 s. No pause may now lie among the samples.

**Test.** `tests/control/test_slow_frame_rates.py`: `saved_frames_show_a_change_of_rate_within_seven_seconds`, seen failing without the fix, and timestamps that are no true clock.
It has expected failures for a rate of 0.3 Hz, and for a change of rate that only the counter shows.

**Cost.** No further request. A few operations for each saved frame that the agent finds.
