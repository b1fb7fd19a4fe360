# N3545: two like acquisitions can be joined without the mark of doubt

**State.** Fixed.

**Found by.** A model that tested the fixes on real processes.

**How it showed.** Numbers were set back without ids. The gateway stood still for two acquisitions, and one of two ports sent nothing of the first. They became one run. Its whole frames held two shots and counted as hits, and 30 shots were neither captured nor missing.

**Cause.** Since [N3027](N3027-acquisitions-that-were-set-back-were-refused.md), ports that come from the same end are taken to have the same acquisition. A port that has lost a whole one, with its end, looks the same.

**Fix.** That rule is deleted, so only the ports' times can show that they have the same acquisition. Counting each port's acquisitions would spare sound frames the mark, but only if every frame waited until all backlogs had been read.

**Test.** `test_a_backlog_in_which_a_port_lacks_one_of_two_like_acquisitions_joins_none_unmarked` was an expected failure.

**Cost.** With numbers that are set back without ids, a stall across a start marks sound frames as in doubt, until the acquisition has lasted longer than the stall. They are saved. Pulse ids settle the doubt.
