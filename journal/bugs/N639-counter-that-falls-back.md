# N639: a counter that falls back stops results and moves

**State.** Beyond fixing, in what is left. Two models that did not write the code checked the argument: see [the limits](../limits.md#a-second-check).

**Found by.** A model that listed the known bugs of release 0.5.0.

**How it showed.** A counter reads a billion too high for 2 s while no frame is saved. Afterwards results are stale, and moves are rejected with that
cause, until the detector is armed again.

**Cause.** The watermark follows a step that no frame bears out, so that a lost burst is reported as missing. It can never come back.

**Fix.** In part. The numbers of such a step lie in a transition, so a move can put none of their frames under a wrong setting. Moves are now
rejected only while that transition is open, or while the counter is below a frame of a steady epoch (`Counting.bars_moves`).

**What is left.** Frames count in that transition, and results are stale, until the counter has caught up or the detector is armed again. Until the fall, a
glitch and a lost burst give the same readings, and a lost burst must be reported. While frames are being saved, the watermark follows no glitch (N626).

**Test.** `tests/control/test_counter_glitches.py`: `test_a_knob_can_be_moved_after_a_long_glitch` and
`test_moves_after_a_long_glitch_put_no_frame_under_a_wrong_setting`, which both failed first. `test_frames_after_a_long_glitch_count_under_a_setting` is an
expected failure. On real processes the move was rejected before the fix. After it, it was made, and no frame had a wrong setting.

**Cost.** The epoch after such a move has no frames until the counter has caught up. It has the warning `counter`.
