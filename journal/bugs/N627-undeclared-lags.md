# N627: a lag that is not declared, or too short, mislabels frames

**State.** Fixed for lags that are left out. A knob's `lag_s` that is declared too short is a limit.

**Found by.** A model that listed the known bugs of release 0.5.0.

**How it showed.** With a counter 0.2 s late and no `counter_lag_s`, frames of the motion counted in the next steady epoch, in silence. A `dilution` without `lag_s` counted
the old sample under the new setting at every move. With a readback 0.6 s late, a move was called missed, and the frames of its motion counted under the old setting.

**Cause.** Each lag was 0 by default, and the agent takes it for an upper bound.

**Fix.** [lags.md](../lags.md) has the options.

- `counter_lag_s` is 0.25 s unless it is written. Beyond that, a frame that is saved before the counter has counted it proves a lag, as before (`hidden_lag.py`).
- The agent rejects moves of a knob of the sample or its flow that has no `lag_s`, and has an alarm. After a turn by hand of such a knob it waits 60 s.
- It times how long a gateway takes to show each move, and allows for the longest of the last 16 (`readback_lag.py`).

**Second fix.** A gateway's `readback_lag_s` is 0.1 s unless it is written, and only a knob that is known to act at once may lack `lag_s` (N3013).
A default of 0.25 s was tried. Both lags add to a result's age, and with a counter that read 0.4 s too high no result was ever fresh. The default makes results 0.1 s older and transitions up to 0.2 s longer.

**What is left.** A readback that is more than 0.1 s old still needs its declaration. A turn by hand before the first move has only the declared lag of the readback. A readback that is polled shows a different delay at each move, so the first few
may not reach its longest. One that is over 2 s later than declared makes its move fail as missed, and then shows as a turn by hand.

**Test.** `tests/control/test_undeclared_lags.py`, and `control/counter_glitches::a_counter_with_an_undeclared_lag_puts_no_frame_under_a_later_setting`. They were seen failing on 0.6.0.

**Cost.** Where `counter_lag_s` is left out, each transition is 0.25 s longer, and results are called 0.25 s older. Declared lags cost what they did. A move that the gateway takes and never
makes fails 2 s later, though its frames are kept. A sender that makes up the numbers of a fifth of all batches, a few seconds ahead of the counter, lengthens transitions and ages results by as much.

Cluster files with `sample = {}` or a manual `sample` need `lag_s = 0` added before that knob can be steered. The cases that steer it need the same change: `lag_s = 0` in the table of `sample`.

**Rank.** 1
