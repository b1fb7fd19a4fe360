# N626: a counter that reads too high mislabels frames

**State.** Open.

**Found by.** A model that tested counting.

**How it showed.** A counter gained 8% for 12 s, and a knob was moved. 195 later frames counted under the earlier setting.

**Cause.** Elapsed time vouches for frames (`control/agent/counter/leaps.py`), at a rate that is measured from the same counter.

**Fix.** In part. The agent compares the counter with the newest saved frame twice a second, and allows for slow lanes by the timestamps (`gains.py`).
Once it has led by 0.25 s of frames for 1 s, a steady epoch reaches only as far as the saved frames. What is left: a smaller gain, the 2 s at a change
of agent, and any gain while no frame is saved or the timestamps are no clock.

**Test.** `tests/control/test_counter_glitches.py`, `test_a_counter_that_gains_slowly_puts_no_frame_under_an_earlier_setting`. Its small gain is an
expected failure.

**Cost.** The agent reads the newest rows of each edge node twice a second.

**Attempts that failed.** An earlier version bounded every steady epoch by the saved frames. It was held back, because it delays the watermark of
sound counters too, and gives a backlog to the next transition.
