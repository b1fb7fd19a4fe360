# N2547: false verdicts beside a slow indexer

**State.** Fixed.

**Found by.** A model, in [the sweep](../checking-the-five-percent.md).

**How it showed.** `slow failures, ledger failover` gave 6 false verdicts in 112 idle moves, in virtual time. All six called the indexing rate `better`, by 9 to 24%, late in a stay with 32% or 60% hits.

**Cause.** Not the failover. Outcomes that come back ahead of a slow hit wait outside the tallies. The model's series counted them as trials, but took its successes from the tallies alone.
It saw a dip of the indexing rate in the stay's first seconds, and raised the level to take that "upset" out. Any overloaded centre with a slow indexer could do this. The code is newer than release 0.6.0.

**Fix.** The series has the same counts as the estimate that it corrects. The series of resolutions takes both of its counts from the tallies, so it does not have this mistake.

**Test.** `tests/verdicts/test_calls.py::test_outcomes_that_wait_behind_a_slow_hit_are_not_taken_for_failures`. Without the fix, it finds a change of 15% where there is none.
