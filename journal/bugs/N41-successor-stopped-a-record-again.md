# N41: A successor wrote a pending Stop again

**Found by.** A model that reviewed the new changes to the agent and had not written them. Release 0.3.0 does not have it.

**How it showed.** One of two IOCs was away, so a Stop stayed pending. A person moved the other record, the agent was replaced, and the move ended at 2.4 of 40.

**Cause.** Which records a stop had reached was only in the agent's memory, until it had reached them all.

**Fix.** The head lists those that it has not reached, after each try, and every agent goes by that list.

**Test.** `tests/control/test_slow_commits.py`, `test_a_successor_finishes_a_stop_only_for_the_record_that_was_away`.

**Cost.** One more field in the head. An agent that dies between its write and the next commit still has its stop repeated, at the takeover.
