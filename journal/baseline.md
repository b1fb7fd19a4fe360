# The baseline, and what has been gained since

The tag `baseline` is commit `a76a2b8`, the first at which the whole system ran end to end. Later work is measured against it.

| Figure | `a76a2b8` | `d3790d7` |
|---|---|---|
| Time to a verdict on hit rate, each run's median | 1.48 s, 2.44 s, and one run in which at least half never came | 0.29 to 0.58 s |
| Capture to viewer, p99 | 876 to 4,688 ms | 79 to 463 ms |
| Highest rate held, 256 x 256, 2% hits | 20,000 frames/s | 45,000 frames/s |
| Highest rate held, 2048 x 2048, 2% hits | 800 frames/s | 1,250 frames/s, falling behind; 1,000 with time to spare |

## Method

One virtual machine with 32 AMD EPYC cores ran the simulator, every node and 50 viewers, and nothing else. The nodes' disks
were in memory, so these figures say nothing about disks. The store was SQLite. The two commits took turns, three times, and
each pair shared a fresh seed. `benchmarks/system/pipeline.py` is the same file at both, and each commit's own checker judged its drills.

```
python -m benchmarks.system.pipeline verdict --changes 6 --data /dev/shm --seed SEED
python -m benchmarks.system.pipeline rate --side SIDE --edges 8 --rates RATE --seconds 10 --data /dev/shm --seed SEED
```

The machine's host had other tenants. In one turn of three drills, its cores waited for the host between 6 and 80 s in all, out of
1,150 to 1,700 s of work. The longest wait fell in the turn of `d3790d7` with seed 175982, which has that commit's worst latency and both of its failed rates.

## Time to verdict, and latency

10 kHz, 256 x 256, four edge nodes with 40, 30, 20 and 10% of the frames. Six twofold changes, 5 s apart, between 2% and 60% hits.

| Commit | Seed | Hit rate: median, slowest | Yield: median, slowest | Capture to viewer: p50, p99 | Checks |
|---|---|---|---|---|---|
| `a76a2b8` | 175981 | 1.48 s, 3.52 s | 1.56 s, 3.80 s | 239 ms, 4,199 ms | Failed: 98.3% of frames saved, fresh 70% of the time |
| `a76a2b8` | 175982 | never, never | never, never | 2,343 ms, 4,688 ms | Failed: at least three of the six changes got no verdict. The full list was not kept |
| `a76a2b8` | 175983 | 2.44 s, never | 2.50 s, never | 483 ms, 876 ms | Failed: one change got no verdict |
| `d3790d7` | 175981 | 0.43 s, 1.36 s | 0.50 s, 0.87 s | 57 ms, 89 ms | Passed |
| `d3790d7` | 175982 | 0.29 s, 0.83 s | 0.32 s, 0.83 s | 83 ms, 463 ms | Passed |
| `d3790d7` | 175983 | 0.58 s, 2.97 s | 0.55 s, 3.92 s | 55 ms, 79 ms | Passed |

"Never" means not before the next change. The baseline passed none of the three drills: its results ran seconds behind
the beam, so its times to verdict include that backlog and are not a measure of its statistics alone.

## Highest frame rate

2% hits, eight edge nodes with uneven lanes, 10 s of beam. A rate is held if the drill passes every check. Each commit went up
after a pass and down after a failure, so each rate was run once.

| Commit | Frame | Frames/s | Capture to viewer: p50, p99 | Outcome |
|---|---|---|---|---|
| `a76a2b8` | 256 x 256 | 20,000 | 309 ms, 786 ms | Held |
| `a76a2b8` | 256 x 256 | 30,000 | 1,177 ms, 4,143 ms | Fresh 97% of the time |
| `a76a2b8` | 256 x 256 | 40,000 | 2,361 ms, 5,163 ms | 90% of frames saved, and stale |
| `d3790d7` | 256 x 256 | 40,000 | 170 ms, 370 ms | Held |
| `d3790d7` | 256 x 256 | 45,000 | 350 ms, 533 ms | Held |
| `d3790d7` | 256 x 256 | 50,000 | 1,314 ms, 2,472 ms | Fresh 86% of the time |
| `a76a2b8` | 2048 x 2048 | 600 | 128 ms, 185 ms | Held |
| `a76a2b8` | 2048 x 2048 | 800 | 144 ms, 189 ms | Held |
| `a76a2b8` | 2048 x 2048 | 1,000 | 3,549 ms, 6,170 ms | 92% of frames saved, and stale |
| `d3790d7` | 2048 x 2048 | 1,000 | 237 ms, 369 ms | Held |
| `d3790d7` | 2048 x 2048 | 1,250 | 1,042 ms, 1,943 ms | Held |
| `d3790d7` | 2048 x 2048 | 1,500 | 2,443 ms, 3,433 ms | 82% of frames saved, and stale |

Ten seconds flatter a rate near the limit, because the lanes' resend window absorbs a backlog. A median latency of a second at
1,250 frames/s is such a backlog, and a longer drill would probably fail there.
