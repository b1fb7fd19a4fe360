# N2019: results are stale at five times the capacity

**State.** Open.

**Rank.** 2

**Found by.** A model that ran long overloads on real processes.

**How it showed.** Two lanes and three edge nodes shared two cores. At five times their capacity, results were stale for 94% of the time.

**After [the redesign of sending](../sending.md)** it is no better. This is one run on a busy host, in which every count was right:

| Frames offered a second | Saved | Stale | Median age |
|---|---|---|---|
| 2,500 | 2,580 | 0% | 0.49 s |
| 5,820 | 3,338 | 51% | 1.01 s |
| 14,551 | 3,467 | 91% | 1.42 s |

**Cause.** By reading, and not proved by a run. That cluster file declares `rate_hz = 30000`, and the detector ran slower. Periods and slices are counted in frames at the declared rate.
So at 14,551 frames a second a period lasts 0.75 s, and the 751 frames that make a result fresh take 0.22 s to save. With the 0.49 s that a result is old anyway, that is well over a second.

**Fix.** None was tried. Lanes could halve the period while frames come at under half of the declared rate, since such periods still nest. That would give about 1.1 s, so the ledger's slice must follow the true rate too.

**Test.** None.
