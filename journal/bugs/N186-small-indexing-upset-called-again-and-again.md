# A small upset of the indexing rate was called again and again

**Found by.** A model that tested verdicts on real processes.

**How it showed.** Each move lowered the indexing rate from 80% to 63% for 4 s. Of 12 moves, 10 were called worse.

**Cause.** Only jumps of over 0.3 on the log scale were scored for reversal. That suits the jet, but the indexing rate is
steadier, and is called at smaller jumps.

**Fix.** Each metric has a unit, and that of the indexing rate is a quarter of the hit rate's. A hold too small to end in a
step is timed as in [N185](N185-resolution-upset-called-at-every-move.md), which also has the cost and the failed attempt.

**Test.** `tests/verdicts/test_held_upsets.py`. On real processes only the first move of 12 is called.

**What is left.** The hit rate has the same gap on a very steady jet. A dip from 20% to 15.6% for 6 s at 10 kHz was called at 6 of 8
moves in virtual time. A smaller unit for the hit rate changes the wait on every jet, so it needs the whole benchmark, and was not tried.
The same test file has it as an expected failure.
