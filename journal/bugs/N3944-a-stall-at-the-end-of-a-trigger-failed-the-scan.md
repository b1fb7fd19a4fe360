# N3944: a stall at the end of a trigger failed the whole scan

**State.** Fixed.

**Found by.** A model that looked into why `tests/api/test_scans_and_pv.py` failed now and then.

**How it showed.** With the process stopped for 2 s in every 5, 9 of its 25 tests failed with "went stale while it was
being measured". The same failure of a page of the manual is part of N3048.

**Cause.** `most_s` limited the wait for a verdict, and also decided the failure if the result was stale at that instant.

**Fix.** A result that is stale at the end, or at the start, gets 10 s to become fresh.

**Test.** `tests/adapters/test_scan_readings.py`, `test_a_stall_at_the_end_of_its_time_costs_no_reading`.

**Cost.** A trigger whose results stay stale fails 10 s later.
