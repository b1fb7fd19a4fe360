# N3825: a stray id cost the run before its last values

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested the fix of N3721 on real processes.

**How it showed.** A tool was 4 s behind, and each run had one frame with the id 0. The last 100 frames of each earlier run got no value, without a warning.

**Cause.** Any id out of order was taken for a round's end. Ids from before the newest run's first then counted as due in it, which bars earlier runs.

**Fix.** In a run's first ten seconds, ids are due only if the run has the lowest of them.

**Test.** `tests/shots/test_due_ids.py::test_a_call_across_the_end_of_a_run_reaches_both_runs`.

**Cost.** None.
