# N3944: a stall at the end of a trigger failed the whole scan

**State.** Fixed.

**Found by.** A model that looked into why `tests/api/test_scans_and_pv.py` failed now and then.

**How it showed.** With the process stopped for 2 s in every 5, 9 of its 25 tests failed with "went stale while it was
being measured". The same failure of a page of the manual is part of N3048.

**Cause.** `most_s` limited the wait for a verdict, and also decided the failure if the result was stale at that instant.
A stall also makes the agent open a new epoch, since it could not read the knobs, and that passed for a colleague's move.

**Fix.** A result that is stale at the end, or at the start, gets 10 s to become fresh. With only that, 3 tests still
failed. If the epoch ends with no command and no change of setting, the trigger now measures again, up to three times.

**Test.** `tests/adapters/test_scan_readings.py`, `test_a_stall_at_the_end_of_its_time_costs_no_reading` and
`test_an_epoch_that_ends_without_a_change_of_setting_is_measured_again`.

**Cost.** A trigger whose results stay stale, or whose series ends, fails up to 10 s later.
