# N2545: arming a running detector just after a move can leave it without a verdict

**State.** Fixed.

**Found by.** A model that ran a stepping program on real processes.

**How it showed.** A program made a twofold change every 2.5 s, at 1 kHz, with a knob that has no wait. Ending the series, moving and arming gave 10 right verdicts of 10, and arming with the move
gave 10 of 10, all within 0.9 s of the command. Moving, waiting for that, and then ending the series and arming gave 6 of 10.

**Cause.** The move is judged on the few frames before the series ended. The next epoch has the same setting, and is judged against those few.

**Fix.** If the epoch after a move lasts under 1.2 s and the next has the same setting, the next is judged against the epoch before the move too. Its wait starts again with its own first frame.
A series that ends later than that, but before the verdict, still leaves the move without one. `compare` judges the long epoch against the one before the move.

**Test.** `tests/verdicts/test_arming.py`. The stepping program was not run again on real processes.
