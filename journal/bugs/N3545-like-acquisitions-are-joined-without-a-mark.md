# N3545: two like acquisitions can be joined without the mark of doubt

**State.** Open.

**Found by.** A model that tested the fixes on real processes.

**How it showed.** Numbers were set back without ids. The gateway stood still for two acquisitions, and one of two ports sent nothing of the first. They became one run. Its whole frames held two shots and counted as hits, and 30 shots were neither captured nor missing.

**Cause.** Since [N3027](N3027-acquisitions-that-were-set-back-were-refused.md), ports that come from the same end are taken to have the same acquisition. A port that has lost a whole one, with its end, looks the same.

**Fix.** None yet. Without that rule, every stall of such a gateway would put sound frames in doubt, and the other acquisition would still not be captured. Let the numbers run on, or give ids.

**Test.** `test_a_backlog_in_which_a_port_lacks_one_of_two_like_acquisitions_joins_none_unmarked`, an expected failure.

**Cost.** None.
