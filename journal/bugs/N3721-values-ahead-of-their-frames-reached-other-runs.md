# N3721: values that came just ahead of their frames reached every run with those ids

**State.** Fixed.

**Rank.** 1

**Found by.** A model that read the code for the rest of N3502.

**How it showed.** In a test, a call without `run` gave its delays to the runs one round before and after too.

**Cause.** Only a call whose ids had all been saved was bound to the newest run, and a timing tool is mostly quicker than saving.

**Fix.** [A call whose ids are due](../later-values.md#a-clock-of-the-ids) names no earlier run, and only the start of a later one. If the newest run's ids come round, every call is bound to it.

**Test.** `test_values_that_come_just_ahead_of_their_frames_reach_no_other_run_with_those_ids` in `tests/shots/test_due_ids.py`.

**Cost.** With ids that began at 0 within the hour, a due call without `run` misses shots that lie over 20 s into a later run.
