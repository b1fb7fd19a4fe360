# N2019: results are stale at five times the capacity

**State.** Fixed in part: at twice the capacity on quiet cores, but not at five times.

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

**After that fix,** the same case ran once, on a quiet machine that had three other drills beside it. Every count was right.

| Frames offered a second | Saved | Stale | Median age |
|---|---|---|---|
| 2,500 | 2,461 | 0% | 0.50 s |
| 9,903 | 4,969 | 7% | 0.77 s |
| 24,758 | 3,949 | **93%** | 1.62 s |

The last rate is near the declared one, so that has another cause, which was not traced. Two things would explain part of it. This case's results are 0.5 s old at rest, which leaves no room for
a period of 0.36 s and the 0.18 s that a stretch then takes. And its two lanes are offered 1,550 blocks a second on two cores that three nodes share, which costs their event loops much of those cores.
A drill with the true `rate_hz` and a younger result is fresh 99.4% of the time at over four times its capacity.

**A second cause.** The busier lane spent nine tenths of its time on taking and hashing blocks that it never reduced. It now sheds those unhashed, and saves about as much at five times as at twice.
The case is still stale, for 62% of the time at twice the capacity and 96% at five times, in one run on slow cores of a busy host. [The entry](../lanes-that-share-their-cores.md#five-times-the-capacity) says why.

**With [judging in a second process](../judging-in-a-second-process.md),** one run on a busy host was stale for 16% of the time at twice the capacity, and 91% at five times. Every count was right.
The ledger has other cores than the lanes in this case. At five times the lanes saved 3,021 frames a second, against 5,324 at their capacity, and results were 1.9 s old in the median.

**A trace of that case** gave the rest. At five times, the lane with 80% of the frames got half a core like the other, and saved 8% of its frames, so it was at twelve times its own capacity.
Its event loop took 0.35 of that half, and even its quickest tenth of the saved frames waited 0.9 s. The newest stretch that was mostly saved was 1.4 s old at the lanes, so the ledger adds little.
Twelve times is also where virtual time fails, with 83% of the time fresh. Nothing was changed: a stretch that takes a whole period to reduce cannot be fresh.

**Test.** The expected failure `test_results_stay_fresh_at_twelve_times_the_capacity_of_uneven_lanes`,
`tests/edge/test_overload.py::test_results_stay_fresh_in_an_overload_of_a_detector_that_is_slower_than_declared`, and
`tests/ledger/test_freshness.py::test_the_fifty_milliseconds_are_those_of_a_detector_that_is_slower_than_declared`.
