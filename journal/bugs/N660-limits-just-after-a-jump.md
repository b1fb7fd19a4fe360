# N660: limits just after a jump

**State.** Open.

**Found by** a model, in the benchmark of tunes.

**How it showed.** For 2 s after the jet jumps, a hold's 90% limits take in the optimum only 70 to 85% of the time. They take in the middle of a flat top 75% of the time.

**Cause.** A jump is unknown until readings show it, and the fit is a bell.

**Fix.** None, and no new attempt. No limits narrower than a jump can hold before its first frames are read. The flat top would need a fit with a shape of its own.

**Test.** Expected to fail: `tests/verdicts/test_tune.py::test_the_limits_of_a_hold_are_right_nine_times_in_ten_just_after_a_jump`.

**Cost.** None.
