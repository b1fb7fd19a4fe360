# N4021: a correction of an earlier run by pulse id changed nothing, without a warning

**State.** Fixed: the call warns, as the manual says.

**Rank.** 2

**Found by.** A model that tested the fix of N3502 on real processes.

**How it showed.** A timing tool went on for 8 s after the second of two runs. Then 50 shots of the first were corrected by their unique ids. None changed, and nobody was told.

**Cause.** Once a tool has run on, a short call names no saved shot, since the ids may have come round in the break. But only the ids of the newest run were counted for the warning.

**Fix.** If the ids have risen from run to run, those of earlier runs are counted too.

**Test.** `tests/shots/test_due_ids.py::test_ids_of_an_earlier_run_are_told_of_once_a_tool_has_run_on`.

**What is left.** Where the ids have begun again between runs, such a call still warns only of the newest run's ids.

**Cost.** Such a call reads the ids of the runs that it may mean.
