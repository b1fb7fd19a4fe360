# N1606: one error ended a counter's own assigning of runs

**State.** Fixed.

**Rank.** 2

**Found by.** A model, with a test that gives every field of a reading wild values.

**How it shows.** One error from a gateway's `read`, or an id of the wrong type, ended the task that gives runs while the agents are away.

**Cause.** It passed over only beamloop's own errors.

**Fix.** It logs each kind of error once, and goes on.

**Test.** `tests/control/test_wild_readings.py`, for the field `id`. It was not shown on real processes.

**Cost and limits.** None known.
