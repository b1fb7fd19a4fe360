# N853: `leave-out --seconds` missed after a pause

**State.** Fixed.

**Found by.** A model that tested the release.

**How it showed.** After a pause of 10 s, seconds 15 to 20 took out seconds 25 to 30.

**Cause.** Seconds were multiplied by the frame rate.

**Fix.** `clock_time.frames_within` goes by the epoch's `frame_times`.

**Test.** `tests/ledger/test_left_out_seconds.py`.

**Cost.** None. Stretches that were left out before keep their frames.
