# N639: a counter that falls back stops results and moves

**State.** Open.

**Found by.** A model that listed the known bugs of release 0.5.0.

**How it showed.** A counter reads a billion too high for 2 s while no frame is saved. Afterwards results are stale, and moves are rejected with that
cause, until the detector is armed again.

**Cause.** The watermark follows a step that no frame bears out, so that a lost burst is reported as missing. It can never come back.

**Fix.** None. Until the fall, a glitch and a lost burst give the same readings. While frames are being saved, the watermark follows no glitch (N626).

**Test.** `tests/control/test_counter_glitches.py`, `test_a_knob_can_be_moved_after_a_long_glitch`, an expected failure.
