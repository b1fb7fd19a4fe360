# 2.31: a move before the first frame failed, and then happened

**Found by.** A model that tested 0.3.0 on real processes and had not written the code.

**How it showed.** The demo said that the jet had stopped at 0, and later that it was moved by hand.

**Cause.** The simulated clock stands still until the first frame, and the motors read as resting meanwhile.

**Fix.** They read as moving while a move waits for the clock.

**Test.** `tests/sim/test_instrument_before_the_beam.py`.

**Cost.** None.
