# N2019: results are stale at five times the capacity

**State.** Fixed.

**Rank.** 2

**Found by.** A model that ran long overloads on real processes.

**How it showed.** Two lanes and three edge nodes shared two cores. At five times their capacity, results were stale for 94% of the time.

**After [the redesign of sending](../sending.md)** it is no better. This is one run on a busy host, in which every count was right:

| Frames offered a second | Saved | Stale | Median age |
|---|---|---|---|
| 2,500 | 2,580 | 0% | 0.49 s |
| 5,820 | 3,338 | 51% | 1.01 s |
| 14,551 | 3,467 | 91% | 1.42 s |

**Cause.** That cluster file declares `rate_hz = 30000`, and the detector ran slower. Periods and slices were counted in frames at the declared rate.
So at 14,551 frames a second a period lasted 0.75 s, and the 751 frames that made a result fresh took 0.22 s to save. With the 0.49 s that a result was old anyway, that is well over a second.
A lane's shared calls added up to 0.4 s at any rate, since an opening waited for one call of 0.2 s and was then part of another.

**Fix.** The agent tells the edge nodes the rate that it has measured, and they tell their lanes. The ledger looks for 50 ms of frames at the epoch's own rate.
A shared call takes at most 40 ms. [The lane's entry](../the-lane-at-the-limit.md#overload) has the figures.

**Test.** `tests/edge/test_overload.py::test_results_stay_fresh_in_an_overload_of_a_detector_that_is_slower_than_declared`, and
`tests/ledger/test_freshness.py::test_the_fifty_milliseconds_are_those_of_a_detector_that_is_slower_than_declared`.
