# N1057: a partition at an arming gave a series two runs

**State.** Fixed.

**Found by.** A model that tested the core after this round's first fixes.

**How it showed.** The gateway took run 2 from one rack, and the agent run 4 from the other. 5,377 acknowledged frames were called missing. It was
never released.

**Cause.** Racks that are cut apart must both give runs, so they can give one series two.

**Fix.** The counter decides. If some edge node did not answer, the agent offers its run to the counter first, and counts the series under the one
that the counter then lists.

**Test.** `tests/control/test_dead_racks.py`, `test_an_agent_that_is_cut_off_with_a_rack_at_an_arming_counts_no_run_of_its_own`. One of its four cases
was run without the fix, and failed.

**Cost.** Three more round trips to the counter at an arming, while an edge node is silent.
