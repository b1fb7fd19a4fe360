# N642: an arming during a load sends settled frames to a transition

**State.** Open.

**Found by.** A model that listed the known bugs of release 0.5.0.

**How it showed.** The detector is armed 0.5 s into a load of 3 s. The rest of the load is a transition. No frame is miscounted.

**Cause.** Clients take the next steady epoch after a command for the one with its setting.

**Fix.** None was attempted. Opening the new run with the old setting would give clients of 0.5.0 a wrong epoch.

**Test.** `tests/control/test_slow_changes.py`, `test_a_new_series_does_not_send_a_whole_load_to_a_transition`, an expected failure.
