# N1402: paused API resumed a tune

**State.** Fixed.

**Rank.** 2

**Found by** a model, by reading. A test then showed it.

**How it showed.** One API process is paused, and the one that runs a hold dies. On waking 70 s later, the first went on with the hold.

**Cause.** It took the updates that had waited in its socket for fresh.

**Fix.** For 3 s after a gap in a running trial's updates, they are dated by the clock on the wall.

**Test.** `tests/api/test_tune_endings.py::test_a_process_that_wakes_from_a_long_pause_does_not_resume_it`

**Cost.** A takeover in those 3 s ends the tune if two clocks differ by a minute.
