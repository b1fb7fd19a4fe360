# N1412: the warning of a reload was copied to every later series

**State.** Fixed.

**Rank.** 3

**Found by.** A model that tested 0.5.0, as a lead.

**How it showed.** Each later series said that new files had come into force.

**Cause.** A series' first epoch takes over the warnings of the one before, except those of the detector.

**Fix.** It leaves out those of the reduction too.

**Test.** `test_the_warning_of_a_reload_is_not_copied_to_the_next_series` in `tests/edge/test_edits.py`, seen to fail before. No real process was run.

**Cost.** None.
