# N828: an unseen end gave no warning

**State.** Beyond fixing.

**Found by.** A model that tested 0.5.0.

**How it showed.** A gateway that was down over the end gave a final 99 of 99 for 300 frames.

**Cause.** An acquisition announces no length, so it was never short.

**Fix.** The gateway's note says that a series is under way. One without a length whose end was not seen gets a `series` warning, and the manual says so.

**Test.** `tests/adapters/test_jungfrau_stream.py`.

**Cost.** Two more small writes for each series.

The number of frames that were missed is in no message, as in N635, so they are still not counted.
