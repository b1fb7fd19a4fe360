# N642: an arming during a load sends settled frames to a transition

**State.** Open.

**Found by.** A model that listed the known bugs of release 0.5.0.

**How it showed.** The detector is armed 0.5 s into a load of 3 s. The rest of the load is a transition. No frame is miscounted.

**Cause.** Clients take the next steady epoch after a command for the one with its setting.

**Attempt that failed.** The new run was opened with the old setting while the load went on. Under 0.3 s of frames then went to transitions. But the next steady
epoch after the command had the old setting. The manual tells every client to wait for just that epoch, and `Client.follow` does. That trades a lesser loss
for a wrong answer, so it was undone.

**Test.** `tests/control/test_slow_changes.py`, `test_a_new_series_does_not_send_a_whole_load_to_a_transition`, an expected failure.
