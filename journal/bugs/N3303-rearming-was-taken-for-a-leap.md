# N3303: arming again at once was taken for a leap

**State.** Fixed.

**Found by.** A model that tested the core on real processes.

**How it showed.** After a series of 65 s, the next got a transition with the cause `leap`. After shorter ones, the agent said that nothing was being saved.

**Cause.** A new run forgot when a saved frame had last been found, so the whole series before counted as a wait.

**Fix.** That time carries over.

**Test.** `test_the_time_of_the_series_before_is_no_wait_for_a_saved_frame`. The finder's script gives no `leap` transition and no alarm.

**Cost.** None.
