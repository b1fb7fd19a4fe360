# What the fixes since 0.5.0 cost

Each row has three runs of 063a96d (0.5.0) and three of a later commit, taken alternately on a machine of 32 cores that ran nothing else.
Every run is given, in order. Each [bug's record](bugs/README.md) has its own costs.

| Measure | Later commit | 0.5.0 | Later |
|---|---|---|---|
| Median verdict of five changes, in s | 1769726d | 1.84, 1.93, 1.89 | 1.91, 1.88, 1.95 |
| Pixel path, hits/s | c303b0e9 | 270, 288, 300 | 139, 285, 296 |
| Pixel path, hits/s | e88c742d | 268, 276, 265 | 273, 257, 256 |
| The same: p99 until acknowledged, in s | e88c742d | 2.1, 3.0, 2.0 | 1.1, 3.9, 3.6 |
| Pixel path at 2.5% hits, hits/s | 5cd97853 | 47, failed to start, 49 | 29, 30, 32 |
| The same: the lane's CPU ms a hit | 5cd97853 | 96, failed to start, 93 | 224, 230, 220 |
| Pixel path at 2.5% hits, with two hashes in place of three, hits/s | 94087df2 | 45, 43, 43 | 27, 29, 29 |
| The same: p99 until acknowledged, in s | 94087df2 | 0.20, 0.20, 0.20 | 0.46, 0.30, 0.30 |
| JUNGFRAU gateway, frames/s | c303b0e9 | timed out, 150, 156 | 141, 153, 141 |
| Drill of three failures: verdicts on time | 62a8e506 | 90%, 90%, 100% | 90%, 70%, 100% |
| The same: CPU seconds | 62a8e506 | 2,391, 2,346, 2,222 | 2,445, 2,408, 2,362 |
| The same: p99 from capture to acknowledgement, in s | 62a8e506 | 0.19, 0.29, 0.13 | 0.16, 0.17, 0.15 |
| Drill of three failures: verdicts on time | 6620b744 | 100%, 90%, 100% | 60%, 100%, 100% |
| The same: p99 from capture to acknowledgement, in s | 6620b744 | 0.32, 0.11, 4.68 | 2.18, 0.38, 0.92 |
| The same: p99 from capture to viewer, in s | 6620b744 | 0.36, 0.16, 0.40 | 0.50, 0.38, 0.89 |
| The same and the quick drill: CPU seconds | 6620b744 | 2,522, 2,461, 2,424 | 2,688, 2,576, 2,626 |

The first pair of runs at c303b0e9 had a contended host. The drill saved every frame in all runs, but passes only with every verdict on time.
Its third run at 6620b744 failed too: results were fresh for 98.8% of the time, against 99%. The quick drill always passed.

## The fixes after 0.6.0

Near misses, the pixels under masks and the tracking of pedestals all touch the frames' path. Each pair of commits took turns on a quiet machine of 32 AMD EPYC cores,
with disks in memory. The order of the runs is kept.

| | 0.6.0 | With the fixes |
|---|---|---|
| The reducer alone at 2% hits, frames/s | 11,249; 10,913; 10,903 | 10,193; 11,005; 11,080 |
| `whole_machine --shares 0.8 --seconds 12`: saved a second | 2,944; 3,147; 2,416 | 2,835; 2,179; 2,255 |
| `pixel_path --cores 12 --lanes-per-edge 4 --warm-up-s 12 --seconds 10`: hits/s | 214; 228; 223 | 183; 192; 215 |
| The same: the lane's CPU ms a hit | 15.4; 15.5; 15.4 | 16.4; 16.1; 16.8 |
| The same: seconds that the archive fell behind | 1.4; 1.3; 1.6 | 13.7; 5.2; 2.9 |
| The quick drill: capture to viewer, p99 in ms | 120; 124; 112 | 112; 114; 102 |

The second row is of 1fe4525b, and the others of e722c7b0. The quick drill passed in all six runs.

A hit costs the lane about 1 ms more. That is about what storing the counts under the simulator's mask costs by itself (0.5 to 0.7 ms, in
[hidden-pixels.md](hidden-pixels.md)), but the changes were not timed one by one here. The median rate of hits fell by 14%, which is more than 1 ms explains. The median of `whole_machine` fell
by 23%, though the ranges overlap. Both builds are far into an overload there, and the host took up to 2.6 cores in the slower runs. Neither fall, nor the archive's lag, has been traced.
