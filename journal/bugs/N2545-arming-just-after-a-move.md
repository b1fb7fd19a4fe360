# N2545: arming a running detector just after a move can leave it without a verdict

**State.** Open.

**Found by.** A model that ran a stepping program on real processes.

**How it showed.** A program made a twofold change every 2.5 s, at 1 kHz, with a knob that has no wait. Ending the series, moving and arming gave 10 right verdicts of 10, and arming with the move
gave 10 of 10, all within 0.9 s of the command. Moving, waiting for that, and then ending the series and arming gave 6 of 10.

**Cause.** The move is judged on the few frames before the series ended. The next epoch has the same setting, and is judged against those few.

**Fix.** None. Consecutive epochs at one setting would have to be one stay. `compare` judges the long epoch against the one before the move.

**Test.** `tests/verdicts/test_open_limits.py::test_a_move_is_judged_although_the_detector_is_armed_anew_just_after_it` is an expected failure.
