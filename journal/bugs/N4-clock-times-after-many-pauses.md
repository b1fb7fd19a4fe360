# Clock times were wrong after 15 pauses in one epoch

**Found by.** A model that tested the new code, and had not written it.

**How it showed.** Clock times were 20.7 s off.

**Cause.** An epoch keeps one pair of frame and time for each pause, and had room for 16.

**Fix.** It has room for 512. Every result carries the list, so it needs a bound. When it is full, the epoch goes on as a new one
of the same kind and setting, as it would after a new arming. Clock times thus place that boundary, but never a frame's setting.

**Test.** `tests/control/test_dating.py`.

**Cost.** Up to 10 KB more in each result of an epoch that has so many pauses, and a new epoch after 17 minutes of them at the soonest.
