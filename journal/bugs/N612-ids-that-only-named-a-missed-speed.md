# N612 and ten others: ids that only named a missed speed

**State.** Closed without a fix: N612, N614, N618, N643, N647, N648, N652, N662, N672, N673 and N699.

**Rank.** S

**Found by.** Models that tested release 0.5.0.

**Why they are closed.** Each id entered the list with only its rank, which says that nothing but more speed would cure it. No commit describes any of them, so nobody could tell when one was fixed.
Every speed target that is missed today stands in [performance](../../docs/reference/performance.md), with its figure and the command that repeats it. That page replaces these ids.

**Test.** None. Speed belongs in the benchmarks.
