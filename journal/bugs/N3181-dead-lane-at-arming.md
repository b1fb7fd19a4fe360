# N3181: a lane that was dead at arming raised nothing critical

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** Every frame was lost for 25 s, and a warning said that the frames are saved.

**Cause.** Such a series has no windows, and the agent's alarm about it fell to the condition `instrument`.

**Fix.** That alarm raises `not_saving`, unless the edge nodes' counts show that they keep up. It is still recognised by
its first words, which a test ties to the agent's constant. The loss comes from [counting loss from
frames](../loss-from-frames.md).

**Test.** `tests/api/test_losses.py`, `test_a_series_of_which_nothing_is_saved_is_no_idle_detector`. The case
`dead_lane_at_arming_is_no_outage` passes: status 2, and 5,344 of 5,344 frames told.

**Cost.** None.
