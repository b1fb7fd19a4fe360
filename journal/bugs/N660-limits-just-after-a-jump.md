# N660: limits just after a jump

**State.** Open. No fix is thought possible for the time just after a jump: a jet that has just jumped and one that has not give the same readings until the next one is in.

**Found by** a model, in the benchmark of tunes.

**How it showed.** For 2 s after the jet jumps, a hold's 90% limits take in the optimum only 70 to 85% of the time. They take in the middle of a flat top 75% of the time.

**Cause.** A jump is unknown until readings show it, and the fit is a bell.

**Fix.** None. Wider margins were tried in the model, with four holds that jump every 30 s, and eight holds of 120 s on a flat top:

| Margin, in widths | Right in the 2 s after a jump | Right on a flat top |
|---|---|---|
| 0.4, as now | 78% | 97% |
| 0.8 | 82% | 99% |
| 1.6 | 96% | 100% |

Only the last reaches 90%. Its limits would always take in values that give under a third of the best yield, so it was not kept. No limits narrower than a jump can hold before its first frames are read.
The flat top's 75% did not show in these short holds. Longer ones were not run.

**Test.** Expected to fail: `tests/verdicts/test_tune.py::test_the_limits_of_a_hold_are_right_nine_times_in_ten_just_after_a_jump`.

**Cost.** None.
