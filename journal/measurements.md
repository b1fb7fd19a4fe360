# Measurements, run by run

The manual's [performance page](../docs/reference/performance.md) has the newest figure for each claim. This entry keeps the runs behind those, and the older ones.

Every benchmark draws fresh seeds, uses uneven lanes and frame pools far larger than the cache, and checks its answers.
Ranges cover all runs, the worse ones included; "one run" is said where there was only one. Run them from the checkout,
after `make setup`. Rows of real data need `--real FOLDER`, with the files that [benchmarks/science/real_peaks.py](../benchmarks/science/real_peaks.py) names. Unless a figure says otherwise, it is of release 0.3.0. [What the fixes of 0.4.0 cost](#what-the-fixes-of-040-cost) is given apart. Its verdicts take at least 1.2 s, so shorter times below no longer hold. The figures were taken on virtual machines with AMD EPYC cores:

| Name below | What |
|---|---|
| Zen 5, Zen 3 | 32 cores with AVX-512, or with AVX2 only, and nothing else running. Zen 3 is less than half as fast on large frames |
| Quiet | 32 cores of either kind, likewise |
| Busy | 32 cores, shared with other work. Times there are up to twice their best |
| Cluster | Machines of up to 8 cores on shared hosts, about 100 MB/s apart. Each lane ran on its edge machine, and died with it |

## Release 0.7.0

### The saving path, at e0efa4af

0.6.0 and e0efa4af took turns on a quiet EPYC of 32 hardware threads. Every run is given in order. The cores waited for their host for 81, 11 and 20 s in the runs of 0.6.0, and for 110, 76 and 26 s in the others.

| | 0.6.0 | e0efa4af | Target |
|---|---|---|---|
| `storage.pixel_path --data /dev/shm --lanes-per-edge 4 --cores 12 --warm-up-s 12 --seconds 10`: hits/s. All checks passed | 164; 234; 246 | 555; 498; 496 | 750: **missed** |
| The same: CPU ms a hit, lane and node | 26.4; 22.2; 21.8 | 20.0; 21.5; 22.0 | 14: **missed** |
| The same: acknowledged, p99 in s | 1.9; 6.4; 3.2 | 0.75; 0.90; 1.24 | |
| The same: seconds that the archive fell behind | 1.3; 2.0; 1.5 | 0.6; 1.2; 0.9 | 2: met |
| With `--cores 8 --hits-per-s 375 --warm-up-s 6 --seconds 60`: hits/s | No result: runs of 30 s were stopped after 75 s | **363**, with 3,120 of 82,516 frames not acknowledged; 375; 375 | All saved: **missed** in one run |
| The same: acknowledged, p99 in s | | 4.30; 0.42; 0.90 | 0.25: **missed** |
| The same: seconds that the archive fell behind | | 1.1; 0.4; 0.4 | 2: met |
| The reducer alone at 2% hits, frames/s | 11,184; 10,836; 10,511 | 11,976; 11,663; 9,967 | |
| `system.whole_machine --data /dev/shm --shares 0.8 --seconds 12` | No result | No result | |
| The drill of 30 s at 10 kHz on 8 cores, which **failed every time**: saved | 84.3; 90.3; 92.4% | 81.6; 91.6; 100% | 100% |
| The same: fresh | 72.6; 93.6; 96.5% | 70.9; 90.0; 88.3% | 99% |
| The same: acknowledged, p99 in s | 5.5; 4.7; 5.0 | 5.0; 5.0; 4.9 | |
| The same: capture to viewer, p99 in s | 2.3; 2.8; 2.7 | 3.8; 3.5; 4.6 | |

To save time, the drill ran on cores 24 to 31 while the row of 8 cores ran on the others. They probably shared physical cores and memory, so both may read low, and the drill's earlier quiet runs do not compare.
All six runs of `whole_machine` were stopped after 75 s, which was too short a limit. A node's death, the overloads, a real disk and real frames were not timed.

### The saving path, at c62e169b

0.6.0 and this build took turns on a quiet Zen 3, in runs of 6 to 15 s.

| | 0.6.0 | c62e169b | Target |
|---|---|---|---|
| `storage.pixel_path` on 12 cores, hits/s | 206; 251; 272 | 461; 539; 569 | 750: **missed** |
| The same, CPU ms a hit | 22 to 25 | 20 to 21 | 14: **missed** |
| The same, seconds that the archive fell behind | 1.1 to 1.3 | 0.6 to 1.2 | 2: met |
| 8 cores with 375 hits/s offered, two runs | Not run | All saved; p99 271 and 321 ms | 250 ms: **missed** |
| `system.whole_machine --shares 0.8`, one run | It did not end | 7,314 saved of 9,290; viewer p99 639 ms | All, and 150 ms: **missed** |

## Release 0.5.0

All on Zen 3. These ran in turn with 0.4.0 (fc53e20), three times each, with fresh seeds. The code was 39fd3e65, and edc92805 for `drill_cpu`.
`whole_machine` always had `--data /dev/shm`, and here `--seconds 8`. Its only failed checks were the saved share, and freshness in 0.4.0's first and third run (66 and 98.5%). The host withheld 5 cores from that first run.

| What | Method | 0.4.0 | 0.5.0 |
|---|---|---|---|
| The reducer alone, large frames/s | `system.whole_machine --shares 0.8,0.7,0.6` | 10,622; 12,225; 10,982 | 11,152; 11,418; 11,840 |
| Saved a second, offered 80% of that | | 7,162; 8,891; 7,948 | 8,320; 8,177; 8,584 |
| Capture to viewer, p99 in ms | | 1,361; 623; 673 | 741; 787; 650 |
| Acknowledged, p99 in ms | | 7,726; 1,083; 1,110 | 1,191; 7,514; 1,149 |
| Offered 70% | | Cut off, at 125 s in all | The same |
| 60% hits | `--hits 0.6 --rates 2500 --edges 2 --lanes-per-edge 4` | None ended in 80 s | The same |
| Small frames saved a second | `--side 256 --rates 100000 --edges 2 --lanes-per-edge 1` | 75,263; 80,148; 73,185 | 81,547; 73,642; 66,538 |
| Capture to viewer, p99 in ms | | 763; 662; 799 | 832; 835; 831 |
| Processor seconds for 30 s of small frames at 10 kHz | `system.drill_cpu` | 280.7; 299.0; 282.7 | 326.2; 319.0; 312.3 |
| Capture to viewer, p99 in ms | | 83; 87; 83 | 95; 95; 92 |

So the rates show no gain beyond their spread, and the processor time rose by 13%, against a target of 3%. The edge went from 53 to 65 s, the archive from 14 to 19, the ledger from 32 to 37, and start-up from 48 to 55.
The time limits were too short: a drill of large frames needs about 50 s beside its beam time, and may drain for 60 s more.

These ran once each, on 0c429b5f. Those from `verdict_drill` to `indexing` ran at the same time, on cores of their own.

| Method | Result |
|---|---|
| `faults.fault_matrix --roles edge --kinds kill,pause,power_loss,wipe` | Failed: 85.1% saved twice. Stale until 7.2, 7.3, 8.8 and 9.6 s. An acknowledgement took 44 s |
| `--roles ledger,store --kinds kill,pause` | Failed: 91.0 and 94.3%. Stale until 8.2, 7.3, 7.6 and 6.3 s. In these two rows the cores ran for 2,869 s, and waited for their host for 1,167 s |
| `verdicts.verdict_drill --changes 30` | So far: median 0.26 s, worst 0.75. Verdict on yield: median 1.85 s, p95 2.66, worst 3.27. No false one in 5. It fails its own deadlines: 8 of 25 took over 2 s, and 23 on hit rate over 1.5 s |
| `scenarios/hold-the-jet.toml` | Passed, with `tuned_share` 0.857 |
| `edge.peak_finding --om PYTHON --rounds 3` | Times OM's fast mode: typical 19.7 to 23.7, weak 19.6 to 25.8, sharp 17.5 to 24.6, broad 24.2 to 26.1, ice 14.1 to 20.5. Cut off at 280 s, before the other frames |
| `centre.centre_merge` | 6,021 outcomes/s, and 162,380 of 298,574 frames merged. Backlog by thirds: 205,551, 165,791, 172,640. Cores: ledger 0.48, broker 0.59, merge 0.62. A change of leader and an oldest result of 86,400 s are unexplained. It had not exited at 280 s |
| `viewing.live_view` | A look takes the child 114 ms, or 441 at 4096 x 4096. It takes the ledger 7.6 ms at 10 kHz, and 18.5 at 35 kHz |
| `science.indexing --real FOLDER` | CPV 0.65 ms and 241 right; LD91 0.15 ms and 294. No peers |
| `storage.pixel_path --lanes-per-edge 4 --hits-per-s 750` | Did not end in 90 s |
| `--lanes-per-edge 4 --cores 8` | 286 hits/s. CPU ms a hit: lane 10.8, edge 6.6, archive 4.3 |
| `--cores 8 --beforehand --archives 0` | 722 hits/s, and 1.55 GB/s written |
| `system.whole_machine --seconds 10 --rates 7000` | Held; capture to viewer p99 197 ms |
| `--seconds 10 --rates 5800 --edges 4 --fault kill` | Held; 458 ms. Acknowledged p99 6.7 s |
| `edge.dectris_gateway --seconds 8` | 3,087 frames/s, all right |
| `edge.jungfrau_gateway --seconds 8 --rate 500`; `1000`; `2000` | 1,742 of 4,000 saved, 1,440 whole; 1,507 of 8,000, 1,040 whole; cut off at 56 s |

## Against the targets

| What | Target | Measured | |
|---|---|---|---|
| Time to verdict on a twofold change in yield, on a jet of 38% over 18 s | 95% within 2 s | [74%](../docs/reference/verdicts.md#time-to-verdict) in virtual time | Missed |
| The same on a jet of 10% over 0.5 s | 99% within 3 s | [96%](../docs/reference/verdicts.md#time-to-verdict), likewise | Missed |
| Calibration and peak finding, against OM | 10x, with recall and false peaks no worse | Medians of 13.6 to 33x; 8x on real frames that need no calibration | Missed on those, and on false peaks in bright frames |
| Indexing, against TORO | 10x; 236 and 295 frames right | Over 60x; 241 and 294 | Missed by one frame |
| One machine, 2048 x 2048, 2% hits | 70% of the reducer alone | Held for 15 s in two runs of three on Zen 3. In the third the host withheld 7 cores. On Zen 5, 99% of that was saved: 14,388 frames/s | Met in two of three on Zen 3; just missed on Zen 5 |
| The same, 60% hits | 40% of the reducer alone | 30% held, with the archive behind; 31% saved when offered 40% | Missed on Zen 3; not measured on others |
| 256 x 256, 60% hits, 10 kHz | Half the processor time of 0.2.2 | [64%](#processor-time-and-a-full-archive) | Missed |
| DECTRIS bslz4, 2% hits, one machine | 4,000 frames/s | 4,000 on Zen 5; 3,200 to 3,500 on Zen 3 | Met on Zen 5 |
| Capture to viewer, p99, at 80% of the highest rate | 100 ms; 400 ms when an edge node dies | 165 ms; 382 ms, on Zen 3 | Missed; met |
| Every edge node down for 30 s | No frame missing | None at 4,000 frames/s, in three runs on Zen 3 | Met |
| One machine, 256 x 256, 2% hits | 50,000 frames/s | 50,000 for 30 s | Met by 0.2.2, not repeated |
| Capture to viewer, p99, at 10 kHz and 60% hits | 250 ms; 1 s when an edge node dies | 62 to 65 ms; no result older than 0.37 s | Met by 0.2.2, not repeated |
| Several machines, 2048 x 2048, 2% hits, one machine lost | 10,000 frames/s | 10,000 on six machines; only the lost machine's lane went missing | Met |
| 16 edge and 400 remote machines, three failures, a drifting jet | Verdict deadlines | All verdicts in 0.09 to 1.12 s; one run | Met by 0.3.0, whose verdicts came sooner |
| 64 edge nodes, 1,000 workers, 35 kHz | Half a core for each control process | The leading ledger takes 0.39 at 2% hits and 0.64 at 60%, on busy hosts. The others take under half | Missed at 60% hits |
| A whole shift | Flat memory, under 2 GB | 0.53 rising to 0.63 GB | Under 2 GB, but not flat |

These missed targets have tests, which are marked as expected failures.

| What happens | What to do | Test |
|---|---|---|
| When the pixels need over about twelve times what the hutch's network carries, results are stale | Lower the rate. Commands still get through | `edge/narrow_network::results_stay_fresh_in_a_surge` |
| Lanes that share a machine do not know of each other. If their threads add up to several times its cores, results are often stale in an overload | Size `threads` so that the sum fits | `edge/shared_machine::results_stay_fresh_when_lanes_that_share_a_machine_are_overloaded` |
| With thousands of steady epochs, a takeover takes seconds | Begin a new experiment, or use longer series | `ledger/many_epochs::the_work_that_a_takeover_does_at_once_does_not_grow_with_the_epochs` |

## What the fixes of 0.4.0 cost

Both releases ran in turn on one quiet machine, three times each. The second and third rows are from before 0.4.0 signed every batch, which takes 7 µs for a small one and 0.9 µs for each kB more
of rows and peaks, timed alone on one core. [verdicts.md](../docs/reference/verdicts.md#time-to-verdict) has the time to verdict.

| What | Command | 0.3.0 | 0.4.0 |
|---|---|---|---|
| Frames saved a second in an overload on 32 cores: 2048 x 2048, 2% hits, where the median is 11% lower. The host withheld 2 cores from 0.4.0, and under one from 0.3.0 | `python -m benchmarks.system.whole_machine --data /dev/shm --rates 9000 --seconds 8 --edges 4 --seed 1` | 8,809; 8,945; 8,793 | 8,018; 7,594; 7,848 |
| The same at 256 x 256, where the median is 12% lower | `python -m benchmarks.system.whole_machine --data /dev/shm --side 256 --rates 100000 --seconds 8 --edges 2 --lanes-per-edge 1 --seed 1` | 64,860; 84,594; 83,945 | 66,202; 75,907; 74,202 |
| Processor seconds in all: 256 x 256, 60% hits, 10 kHz | `python -m benchmarks.system.pipeline_cpu --data /dev/shm --seed 1` | 171.3; 147.7; 146.2 | 152.4; 158.5; 154.7 |
| Seconds to the two verdicts of a drill on 16 cores | `beamloop drill scenarios/rough-traffic.toml` | 0.2 to 0.3 | 1.4 to 2.2 |
| Capture to viewer in it, p99 in seconds | The same | 0.23; 0.23; 0.23 | 0.25; 0.24; 0.25 |
| The same while disks are lost | `beamloop drill scenarios/lost-disks.toml` | 2.12; 2.57; 2.86 | 2.69; 2.35; 2.73 |

On a busy machine, indexing took a fifth longer.
A lattice that is strained by over 1.2% is fitted again, which takes real thaumatin from 2 to 4 ms. A cell search takes up to twice as long.
A DECTRIS series' first results come 0.8 s later.

These ran once on each release, on Zen 3, shortly before 0.4.0's last fixes.

| What | Command | 0.3.0 | 0.4.0 |
|---|---|---|---|
| Seconds to a verdict on yield, for 15 twofold changes: median; worst. 0.4.0 **misses** the benchmark's deadlines of 1.5 and 2 s | `python -m benchmarks.verdicts.verdict_drill --seed 7011` | 0.36; 1.10 | 1.94; 3.04 |
| Frames missing and promises breached in 99 faults, at 5 kHz | `python -m benchmarks.faults.fault_matrix --rate 5000 --seed 7011` | None | None |
| Seconds until viewers are fresh again beside a slowed ledger, in five runs, against a limit of 2 | The same, with `--roles ledger` | 0 to 3.1 | 2.8 to 3.1 |
| Seconds until a wiped edge node is whole | The same | 10.7 | 3.1 |
| Capture to viewer, p99 in seconds, with [a centre of full size](#a-centre-of-full-size) | | 0.14 | 0.28 |

In the matrix's other rows, the oldest result was at most 0.4 s older on 0.4.0. An API process that could not send kept viewers stale for 3.1 s on both.
At 10 kHz, beside other drills, the edge's and the ledger's columns of 0.4.0 **failed** in one run each: 3 to 4% of the frames were dropped before they were acknowledged,
and a wiped edge node left viewers stale until 5 s. 0.3.0 was not run beside it.
With the full centre, one of 662,000 hits was still unrefined on 0.4.0 when the drill ended. A hit of 125 s leaves that drill only 2 s to spare, on either release.

## The whole pipeline on one machine

`python -m benchmarks.system.whole_machine --data /dev/shm --shares S`: 2048 x 2048 with three gains, uneven lanes and 8 edge nodes, on Zen 3 unless another is named.
The simulator shares the cores, and the disks are in memory. The network card's writes into memory are not in these figures. A rate is held if
the drill passes every check, with a window of 1 s. The first two lines were taken alternately. The first has 16 lanes, and the others, unless they say so, one for each edge node (`--lanes-per-edge 1`).
Steal is the cores that the host withheld.

| Code and load | Reducer alone, frames/s | Offered | Result | Capture to viewer, p99 in ms | Steal |
|---|---|---|---|---|---|
| 2% hits, 15 s | 12,446; 12,256; 11,589 | 8,710; 8,580; 8,110 (70%) | Held; held; 83.7% saved, and fresh 69% of the time | 545; 211; 1,524 | 0.4; 0.4; 7.4 |
| Release 0.2.2, 8 s | | 2,000 | Held all three times | 233; 237; 144 | 0.6; 1.3; 0.3 |
| 2% hits, 12 s | 9,916 | 5,550 (56%) | Held | 165 | 3.7 |
| The same, with `--edges 4 --threads 14` | 11,077 | 7,750 (70%) | 7,487 saved a second | 544 | 2.2 |
| Zen 5, 20 s, 16 lanes, two cores of other work | 20,778 | 14,540 (70%) | 99.0% saved | 687 | 0.1 |
| Zen 5 in a quicker hour, 15 s | 31,197 | 21,840 (70%) | 19,125 saved a second | 1,037 | 0 |
| Zen 3, overloaded, 12 s, 16 lanes | | 9,000 | 7,971; 7,675; 7,668 saved a second, and fresh | 566; 611; 633 | 0.7; 1.9; 0.7 |
| Release 0.2.2, overloaded, 8 s | | 4,500; 6,000; 7,500 | 2,130; 2,028; 2,271 saved a second, and never fresh | 2,833; 2,358; 2,707 | 5.6; 6.6; 3.6 |
| Disks on ext4, which wrote 1.9 GB/s; 12 s | 9,470 | 5,303 (56%) | Held | 175 | 1.8 |
| `--fault kill`, 12 s | 9,470 | 5,303 (56%) | Held | 382 | 6.9 |
| `--fault outage`, 38 s, 16 lanes | | 4,000 | All saved, three times | | 0 to 0.2 |
| `--hits 0.6`, 6 s | 3,720 | 1,490 (40%) | 77.6% saved | 1,321 | 1.0 |
| | | 1,116 (30%) | Held | 608 | 1.2 |
| | | 930 (25%) | Held | 408 | 1.1 |

At 2% hits the lanes take 2.3 to 2.5 ms of CPU a frame on Zen 3 and 1.06 on Zen 5, simulator included, which is about what the reducer takes alone. There it reaches 90% of
Zen 5's memory bandwidth. The other roles take 6 to 10 of the 32 cores, over half of that in the edge nodes. A lane process seems to stop at just under 200 blocks a second.
[journal/frame-overheads.md](frame-overheads.md) has the budget from capture to viewer, and what was tried.

At 60% hits and 30% of the reducer's rate, the lanes take 12 cores and the edge nodes 7, and 7 stay idle. The archive yields to the frames, and catches up
after the beam has stopped, so these rates are not shown to last. That drill has no TLS. [journal/hit-path.md](hit-path.md) has a hit's costs and their floor.

Small frames were last measured with release 0.2.2, on Zen 5: `python -m benchmarks.system.pipeline rate --data /dev/shm --seconds 30 --viewers 8 --edges 8 --hits H --rates R`.

| Frames | Frames/s | Runs held | Capture to viewer, p99 in ms |
|---|---|---|---|
| 256 x 256, 2% hits | 50,000 | 3 of 3 | 202, 230, 296 |
| 256 x 256, 60% hits; `--seconds 20 --edges 4 --viewers 50` | 10,000 | 3 of 3 | 62, 63, 65 |

## On several machines

`beamloop drill --store etcd --on ...` ([drills.md](../docs/how-to/drills.md)), on the cluster, with power loss and partitions from outside.

| Drill | Result |
|---|---|
| `scenarios/whole-detector.toml` with 6 edge machines of 8 Zen 5 cores and 8 archive nodes: 10,000 frames/s (84 GB/s) for 70 s. Three runs, in each of which one machine lost its power for good | No breach, and always fresh. The lost lane's frames were reported missing. It had begun to send about 500 of them, which fails the drill's check that all sent frames are saved. Verdicts on yield took 0.85 to 1.48 s. Capture to viewer p99 0.47, 0.49 and 0.54 s |
| 4 edge, 3 control and 3 remote machines, 40 ms apart; 10 kHz of 256 x 256 for 130 s; five power losses, two with an emptied disk, and four partitions | No breach; fresh 99.5% of the time. All 22 verdicts were right. They took 0.52 to 0.88 s, but 4.3 s for a change made while 40% of the frames were missing. Capture to viewer p99 0.69 s |
| The three failures on 16 edge machines and 400 worker machines with 25,600 slots, 40 ms apart. 10 kHz of 256 x 256 for 165 s, on a jet of 38% over 18 s. A hit costs 5 s, or 10 s if it fails. Hits surge to 60%, the link falls to a third for 20 s, and an edge machine loses its power for 15 s | No breach, and always fresh. All 11 verdicts were right, in 0.09 to 1.12 s. Capture to viewer p99 116 ms. Backfill and archive had finished about 70 s after the beam. The frames of the lane that lost power were reported missing; it had begun to send about 180 of them |
| `scenarios/large-cluster.toml` on 48 Zen 5 machines with busy hosts: 64 edge nodes, 16 archive nodes and 1,000 workers, at 35 kHz and up to 60% hits | Every check passed. Verdicts took 0.11 to 0.35 s, and capture to viewer p99 211 ms. Cores at 60% hits: the leading ledger **0.64**, its standby 0.34, the busiest broker 0.42, etcd 0.39, the agent 0.11, an API node 0.07, an edge node 0.35 and an archive node 0.47 |

The last three were measured whole, in one run each. The second is of a release before 0.3, and the others are of 0.3.0. [journal/real-machines.md](real-machines.md) has what was tried.

## Overload

`python -m benchmarks.faults.overload --virtual --seed 0`: three uneven lanes in virtual time, overloaded for 13 s, with 0.1 s allowed for publishing.
A cell gives the share of the bottleneck's capacity that was acknowledged, and of the time that results were fresh. The targets are 90% and 99%.

| Bottleneck | 1.5 times | 3 times | 10 times |
|---|---|---|---|
| The lanes' processors | 99%, 100% | 99%, 100% | 101%, 100% |
| The edge nodes' processors | 100%, 100% | 100%, 100% | 100%, **97.9%** |
| The disks | 94%, 100% | 94%, 100% | 97%, **86%** |

In three seeds the disks gave 88 to 102%, and at ten times the last two rows were fresh 97 to 100% and 78 to 89% of the time. A quarter of each pulse train has four times the hits,
so for a disk it is 22 times the capacity. No stored frame was reported lost. From 2 s after the overload, the median frame was acknowledged within 0.21 s, and the slowest 1% took up to 2.4 s
while a backlog was still being saved. The hit rate of the frames that are finally kept reads [low by at most 0.6% of itself](overload.md#a-stretch-must-not-end-when-the-time-is-up).

When every disk takes 0.1, 0.2, 0.3 or 0.6 s to sync, no frame is lost, and the slowest takes 0.43, 0.75, 1.1 and 1.7 s. Release 0.2.2 took about three syncs.

With real processes: the benchmark's drill of 2048 x 2048 at 2% hits, 15 s on three Zen 5 cores, one run each, stopped before its checks. Other work shared the cores, at a load of
62 to 94 on 32 and with no steal, so their capacity moved between about 600 and 1,600 frames/s and the share of it is not known.

| Offered, frames/s | Acknowledged | Fresh | Oldest result |
|---|---|---|---|
| 1,800 | 980 | 99.7% | 1.0 s |
| 3,600 | 823 | 94% | 1.2 s |
| 12,000 | 1,192 | 93% | 1.7 s |
| 3,600, release 0.2.2 | 589 | 1% | 13 s |

Every stale moment at 3,600 and 12,000 frames/s lay in the first 5 s. Those runs came before today's limit on unanswered blocks. With it, at 3,600 frames/s on four cores, 1,266 were acknowledged and results
were fresh 99.5% of the time. Two runs that shared their cores with an audit gave 718 and 90%, and at 4,200 frames/s 597 and 74%. Verdicts come later
(`python -m benchmarks.verdicts speed trust open --only overload`, 672 changes each). A twofold change in yield took 1.0 s at the median and 2.8 s at p99 at
three times capacity. At ten times it took 1.5 s at the median, three were never called, and one had a wrong verdict. With rich and poor parts of a pulse train, one of 1,344 changes
without effect got a verdict.

## Recovery from faults

`python -m benchmarks.faults.fault_matrix --data /dev/shm`: 10,000 frames/s of 256 x 256, 60% hits, etcd, on 16 Zen 5 cores, with the other 16 often busy. Faults last 3 s and
start 9 s apart, and a setting is changed during each. Each column is one run. Every promise held and no frame went missing.

A cell gives the oldest result that a viewer held, in seconds; about 0.23 is usual. Where a viewer was stale, the time from the fault to its last stale moment
follows in brackets. A result over 1 s old is stale. One row **misses** its limit of 2 s. That falls
where the benchmark pauses the store to copy its disk for the next row.

| Fault | edge | ledger | store | archive | agent | api | broker | worker | link |
|---|---|---|---|---|---|---|---|---|---|
| `kill` | 0.27 | 0.36 | 0.98 | 0.23 | 0.43 | 0.26 | 0.24 | 0.24 |  |
| `restart` | 0.24 | 0.36 | 0.94 | 0.22 | 0.40 | 0.22 | 0.24 | 0.23 |  |
| `pause` | 0.25 | 0.90 | 1.07 (0.48) | 0.25 | 0.93 | 0.68 | 0.27 | 0.24 |  |
| `power_loss` | 0.28 | 0.88 | 1.17 (0.53) | 0.24 | 0.94 | 0.70 | 0.27 | 0.27 |  |
| `partition` | 0.39 | 0.78 | 1.13 (0.52) | 0.26 | 0.87 | 1.04 (0.93) | 0.24 | 0.25 |  |
| `partition_in` | 0.52 | 0.90 | 0.64 | 0.25 | 0.95 | 1.04 (0.92) | 0.25 | 0.26 |  |
| `partition_out` | 0.38 | 0.81 | 1.59 (0.53) | 0.32 | 0.91 | 1.04 (0.90) | 0.24 | 0.26 |  |
| `cpu_slow` | 0.35 | 0.66 | 0.31 | 0.25 | 0.39 | 0.29 | 0.24 | 0.29 |  |
| `clock` | 0.28 | 0.23 | 0.24 | 0.28 | 0.28 | 0.29 | 0.26 | 0.33 |  |
| `corrupt` | 0.39 | 0.24 | 0.25 | 0.27 |  |  |  |  |  |
| `disk_full` | 0.29 | 0.23 | 0.98 | 0.29 |  |  |  |  |  |
| `disk_error` | 0.44 | 0.23 | 0.99 | 0.28 |  |  |  |  |  |
| `disk_slow` | 0.52 | 0.26 | 1.32 (**5.53**) | 0.29 |  |  |  |  |  |
| `rollback` | 0.42 | 0.35 | 0.28 | 0.35 |  |  |  |  |  |
| `wipe` | 0.38 | 0.39 | 1.06 (0.49) | 0.25 |  |  |  |  |  |
| `link_down` |  |  |  |  |  |  |  |  | 0.35 |
| `link_rate` |  |  |  |  |  |  |  |  | 0.25 |
| `link_quality` |  |  |  |  |  |  |  |  | 0.23 |

**This load needs cores of full speed.** At half the rate on machines of 8 cores with busy hosts, six of the nine columns failed. No promise was breached, but up to 26% of the
frames were dropped before they were acknowledged, and viewers were stale for most of some rows.

`python -m benchmarks.faults.repair_drills lost-disk --data /dev/shm`, Zen 5: at 10 kHz and 60% hits, with the link down, a wiped edge node's
records are back to two copies 0.9 and 1.5 s after it returns (3.5 s on a busy machine, where backfill then did not end in time), and results are never stale. In the matrix, where the disk holds two
minutes of frames, it takes 10.7 s. A wiped archive node was not yet whole when the matrix stopped watching it.
[archive-window.md](archive-window.md#peak-lists-through-a-brown-out) has the link's figures.

## A DECTRIS stream

`python -m benchmarks.edge.dectris_gateway --rate R`: a mock detector sends 2048 x 2048 images of 16 bits in bslz4 (1.4 MB each, 2% hits) over loopback to one
gateway and a whole cluster. The disks are in memory, and a network card's work is not in the figures. Every frame's row, and every hit's peaks and
pixels, are checked on two edge nodes. The target is 4,000 frames/s on one machine of 32 cores.

| Zen 3, measured whole for 8 s; one run each | Frames/s saved | CPU ms a frame: in all, and in the gateway | Steal, core-seconds in the whole run |
|---|---|---|---|
| 6,000 offered | 3,504 | 7.9, 6.2 | 8 |
| 4,000 offered | 3,156 | 7.8, 6.2 | 11 |
| 4,000 offered, as the machine's first run; stopped before its checks | 2,406 | 9.2, 7.1 | 54 |

The target is **missed** on Zen 3. Zen 5 meets it: offered 4,000 frames/s for 15 s, it saved all 60,500 frames, at 6.0 ms of CPU each and 4.3 in the gateway (one run). `python -m benchmarks.edge.dectris_frames` gives the ceiling, by decoding and reducing
the same chunks on all cores with no sockets and no cluster. On that Zen 3 it is 6,400 to 6,900 frames/s (five runs), at 4.2 to 4.4 ms each, and 5,300 for images of 32 bits (one run).
One core by itself takes 2.8 ms a frame there. [journal/dectris-gateway.md](dectris-gateway.md#batches-and-bit-planes) says where the rest goes.

## Peak finding

`python -m benchmarks.edge.peak_finding --om PYTHON --real FOLDER --rounds 20`, busy, one core: 240 frames a case, of 2048 x 2048 with three gains and 100 spots.
OM 23.8.3 ran in the same rounds. Speed is against its fast mode plus numpy calibration; recall and false peaks against the best of ten settings of its normal mode.

| Frames | ms a frame | Speed-up: worst round, median | Recall: ours, OM | False peaks in all: ours, OM |
|---|---|---|---|---|
| Typical | 0.75 to 1.06 | 20, 23 | 0.95, 0.85 | 9, 27 |
| Weak | 0.69 to 0.86 | 26, 32 | 0.53, 0.34 | 10, 23 |
| Weak and sharp | 0.73 to 1.22 | 20, 30 | 0.67, 0.52 | 6, 18 |
| Weak and broad | 0.75 to 1.10 | 23, 29 | 0.53, 0.31 | 8, 146 |
| Ice rings | 1.08 to 1.60 | 13.6, 18 | 0.75, 0.56 | 9, 24 |
| Bright, polarised | 1.55 to 2.42 | 13.7, 15.5 | 0.75, 0.57 | **11**, 9 |
| So bright that half of the solvent ring switches gain | 2.80 to 4.07 | **8.3**, 13.6 | 0.81, 0.62 | **11**, 0 |
| Nearly empty | 0.75 to 1.06 | 26, 33 | 0.65, 0.50 | 0, 62 |

The default threshold allows one false peak in 20 frames ([steps in gain give more](../docs/reference/reduction.md#limits)). On two real thaumatin frames of six million 32-bit pixels, which need
no calibration, 0.4.0 finds 481 and 1,682 peaks on the lattice against OM's 302 and 1,207. With a blank, they now take 4 to 6 ms each on a busy AMD EPYC: **8 times** as fast as OM's fast mode (4 to 12 in 13 rounds), where the aim is 12.

Compiled for AVX2 alone and run on a busy Zen 5, the reducer takes 0.80 of 0.2.2's CPU time for a large blank, 0.70 if its counts have 32 bits, and 0.96 for a hit
(three runs each, side by side; [method](peak-finding.md#avx2)). A radial background of 2,500 photons a pixel with three gains takes 12 to 16 ms a frame.

`python -m benchmarks.edge.pixel_compression`, on a busy AMD EPYC: a typical hit takes 1.06 MB, against 1.43 for bitshuffle with LZ4, and about 3 ms to write or to read.
With AVX2 alone, writing takes about 4 ms. [Faint, bright and real frames](pixels-at-the-entropy.md#results).

## Indexing

`python -m benchmarks.science.indexing --real FOLDER --peer ...`, busy, one core. TORO ran in the same three runs, one frame at a time. xgandalf ran once,
on shared cores, and is 2 to 4 times quicker on idle ones.

| | Built in | TORO | xgandalf, fast | xgandalf |
|---|---|---|---|---|
| CPV, ms a frame | 0.39 to 0.59 | 36 to 44 | 350 | 2,713 |
| CPV, right of 243 | 241 | 227 | 229 | 240 |
| LD91, ms a frame | 0.06 to 0.10 | 13 to 20 | 176 | 1,447 |
| LD91, right of 300 | **294** | 293 | 291 | 292 |
| Weak patterns from large centred cells, right of 360 (one run) | 359 | 117 | 258 | 326 |

On 0.4.0, one run (`--seed 468027`) had 241 and 294 right too, and 593 of 600 weak patterns. All seven misses were of the nearly hexagonal C2221 cell, where 0.3.0 also gets 93 of 100.

None of 10,800 lattice-free peak lists was accepted. In the six LD91 misses, our cell fits the peaks 3 to 15 times more closely
than the reference does. The real data is from the amarcord test suite (CPV) and from Waterman, Brewster and Sauter (LD91).

## Geometry and cell

Busy, four Zen 5 cores, one run each. [The advice](../docs/how-to/advice.md) runs both in the background.

`python -m benchmarks.science.geometry_refinement --real FOLDER --trials 10` takes 200 hits, with the centre up to 15 pixels off, the distance up to 6%, or both. Errors are the worst that are left
after the offered correction. CPV's are those of its authors' geometry, from which they are measured.

| Peaks | Right geometries that got an offer | Centre, pixels | Distance | Indexed, of those that the true geometry indexes | CPU time |
|---|---|---|---|---|---|
| CPV | 0 of 10 | 0.22 | 0.26% | 100% | 1.8 to 4.2 s |
| LD91 | 0 of 10 | 0.01 | 0.12% | 100% | 1.4 to 2.5 s |
| Three made-up cells | 0 of 30 | 0.04 | 0.07% | 100% | 1.8 to 4.0 s |

`python -m benchmarks.science.cell_search --real FOLDER --trials 3` takes 100 hits. Right means the Bravais lattice, and edges within 1%.

| Peaks | Right | Slowest |
|---|---|---|
| CPV, LD91, thaumatin (against the cell that DIALS finds) | 9 of 9 | 0.9 s |
| Made-up crystals of all 14 lattices | 42 of 42 | 2.6 s |
| Two forms | 2 of 3. One gave only the commoner form | 2.3 s |
| No lattice, and no cell given back | 3 of 3 | 0.7 s |

## Processor time, and a full archive

`python -m benchmarks.system.pipeline_cpu --data /dev/shm` is the **whole** drill: 10 s of 256 x 256 at 60% hits and 10 kHz, with the simulator and 50 viewers, until the archive has everything.
It ran on Zen 3, in turn with release 0.2.2. Steal was 1.1% or less, and every drill passed. The figures are processor seconds.

| | All roles | Workers | Simulator, lanes and edge nodes | Ledgers | Archive and link |
|---|---|---|---|---|---|
| Release 0.2.2 | 242, 242, 242 | 115, 115, 116 | 75, 76, 74 | 14 | 15 |
| Release 0.3.0 | 152, 154, 157 | 49, 50, 52 | 65, 66, 66 | 12 | 14 |

That is 64%, so the aim of half is **missed**. Those runs had no advice on geometry and no tags; with them the drill takes 5% more (three alternating runs). Indexing takes a third, mostly for hits that cannot be indexed, and making and reducing the frames over a quarter.

`python -m benchmarks.storage.storage_upkeep` is measured **on a part**: one node that saves 100 MB/s, serves old batches and scrubs for 12 s. Batches hold two to four hits of 1.15 MB. Its folders and summaries are
real and in memory, and the bytes of old segments and indexes are made up as they are read. A cold disk was not measured.
The archive ran on two busy Zen 5 cores, and the edge node for 15 s on four. The last three rows are from a machine at a load of 60 to 70.

| Node | Start, s | Memory, MB | Longest stall of its loop, ms | The same without waits for a core |
|---|---|---|---|---|
| Archive, 203 TB in 58 million batches | 2.0, 1.8, 2.6 | 263, 320, 337 | 11, 13, 12 | 11, 13, 12 |
| Edge, 10 TB, trimming at full speed | 1.1, 0.9, 1.1 | 212, 296, 270 | 13, 15, **23** | 13, 12, 18 |
| Archive, 2 TB, release 0.2.2 | 25, 40, 26 | 406, 393, 443 | 2,602, 7,145, 4,325 | 2,115, 2,765, 2,748 |
| The same folder on 0.3.0 (one run) | 29 | 473 | 18 | 18 |

The aims of 30 s and 2 GB are met, and the archive meets that of 20 ms. An edge node that trims at full speed **misses** it now and then, on a busy machine. Its full garbage collections take up to 11 ms.

## Many nodes, and a whole shift

| Command | Conditions | Result |
|---|---|---|
| `python -m benchmarks.ledger.ledger_load --hits 0.6 --stand-ins --seconds 12 --epoch-s 4` | Busy; a part: 35 kHz from stand-ins for 64 edge nodes and 8 brokers, every hit dispatched; four runs | The ledger takes 0.40 to 0.45 cores, and 0.25 at 2% hits (one run). Its indexer at the hutch is another process. Edge nodes deliver at shared ticks of the wall clock, so it takes more if their clocks differ by over about 10 ms |
| `python -m benchmarks.centre.broker_load --workers 125 --slots 2 --rate 2600 --cost-s 0.001` | Busy; a part: one of the eight brokers of 1,000 workers; two runs | It takes 0.25 to 0.27 cores |
| `python -m benchmarks.ledger.ledger_shift` | Busy; the ledger alone, through a whole shift of 432 million frames and 1,400 epochs, in batches of three hits; one run | 533 MB after a tenth, **632 MB** at the end, and 690 MB at most. That is not flat: [about 4 MB of results and evidence](ledger-memory.md#what-still-grows-in-a-whole-shift) stay for each hour. Restart 3.4 to 3.9 s |
| The same, with `--rate 400 --hits 0.05 --rows 17280000` | A part: all of a shift's epochs and seconds, with a 25th of its frames; one run each | 425 to 474 MB from the second tenth on, or 480 to 624 MB with `--answered 0.2`. Without checkpoint or peer, fresh after 2.7 to 3.0 s, and once **2.3 s** old while reading the history |
| The same, with `--rows 12000000 --epochs 40` | A part: 20 minutes at 10 kHz | Without checkpoint or peer, fresh after 1.1 to 2.3 s. The history is read 13 to 24 s later, with results at most 0.47 s old meanwhile |
| The same, with `--rate 400 --hits 0.2 --rows 17280000 --epochs 2` | A part: one setting for 12 hours; one run | 458 MB after a tenth, **601 MB** at the end, and 622 MB at most: an open epoch keeps about 8 MB an hour. Commits at most 0.67 s apart. Restart 3.5 to 4.3 s. Without checkpoint or peer, fresh after 3.7 s, and its verdict moves again after 15 s |
| `python -m benchmarks.storage.archive_scale --slowdown 4 --beam-s 12` | Busy; a part: 16 archive nodes and stand-ins for 64 edge nodes in virtual time, 2,900 batches/s, each node charged four times its processor time but nothing for sockets or disks; one run | 0.3 to 0.4 cores a node, and 0.1 to 0.15 when idle. Nothing is left 4 s after the beam |
| `python -m benchmarks.edge.edge_restart` | Busy; the indexes of 9 million batches | 2.7 to 3.1 s |
| `python -m benchmarks.viewing.viewers` | Quiet; 1,000 viewers, 3 API processes, 10 kHz, 60% hits | Capture to viewer p99 114 to 118 ms. The busiest API process takes 0.26 cores |

Reading a whole shift's history at 10 kHz and 2% hits takes 8 to 15 minutes, extrapolated from those 20 minutes. The current epoch is fresh meanwhile.

## Export, audit and long drills

`python -m benchmarks.export.export_shift` makes 2 million frames in batches of three real 2048 x 2048 hits, on four edge nodes. All figures
are from three to five cores of a very busy machine, with the nodes already served and sharing those cores. Steal was under 3%.

| What | Target | Measured | How | |
|---|---|---|---|---|
| Export of an epoch of 4,638 hits, without pixels | First file in 2 s | Its stream after 1.4 to 1.6 s on four Zen 5 cores, of which about 1 s is imports. 220 MB | Whole; it reads only that epoch | Met |
| Export without pixels, by 1, 2 and 4 tasks of one core | Near-linear to 16 | 48 s, 23 s (one run each), and 12 and 20 s, for 300,000 hits. 260 MB a task | On a part | Not shown beyond 4 |
| Memory of an export | Flat | 775 MB in the largest process, for a full part of 600,000 hits. A shift is such parts, one after the other | On a part; one run | Bounded by a part |
| Export with pixels | Half the disk's speed | 180 to 200 MB/s into memory on four Zen 5 cores, start-up included, at 10 to 11 ms of CPU a hit and 2 ms in the nodes. The disk writes 180 to 1,800 MB/s. 470 MB | On a part: 1,200 hits | Missed on a fast disk: it takes about 11 cores for each GB/s, and a task for each 500 MB/s |
| `audit` | A shift in 10 minutes on 32 cores | 18 s, at 13 to 14 µs of CPU a frame and 19 µs in the nodes. A shift would take 8.5 minutes with 16 edge nodes, and 34 with four | Extrapolated | Met only by extrapolation |
| Reading back and checking a half-hour drill (`python -m benchmarks.system.drill_readback`) | 1 minute | 38 s on four Zen 5 cores, for 9 million frames and 900,000 hits. About 20 s of that do not divide among cores. 4.7 GB | Whole, on made-up logs; one run | Met |

## A centre of full size

**Measured whole**, in one drill on real processes: 16 edge nodes, 25,600 slots, hits of 5 s on average, and 110 s of 60% hits at 10 kHz. It ran on 28 Zen 5 cores, and every check passed.
Results were always fresh, and capture to viewer p99 was 0.15 s. Backfill had ended two minutes after the last frame.

`python -m benchmarks.centre.centre_load`, **measured on a part**: real ledgers, brokers and workers in virtual time, with stand-in edge nodes and indexer. Frames come at 10 kHz with 60% hits
throughout, in batches of three hits of 100 peaks. Ledgers and brokers are held up for the CPU time that they take, garbage collection aside. One run each, on a busy machine (load average 30 to 130) whose
cores ran at a half to a third of their best speed. There was no change of leader without a fault, and no result older than 0.4 s except when the leader was lost (0.85 s).

| Slots, and cost of a hit | Slots busy while hits are shed | Release 0.2.2 |
|---|---|---|
| 25,600 at 5 s | 99.9% | 43% |
| The same, in the 8 s from 3 to 5 s after the loss of an edge node, a broker, a worker or the leading ledger, or after the link's return | 100%, 99%, 100%, 100%, 100% | |
| 64,000 at 30 s | 99% | 71% |
| 1,000 at 0.1 s | 97% | 19% |
| 1,000 at 1 ms, with `--slowdown 0.5` | **2%**, at 54,000 hits/s. To fill them would take a million a second | |

| Backfill at 64 edge nodes with one silent, against a target of 20,000 hits/s | Hits indexed a second | Release 0.2.2 |
|---|---|---|
| `--slots 1000 --cost-s 0.02 --edges 64 --shed-s 50 --fault edge --fault-s 1 --settle-s 1 --measure-s 5`, two runs at a load average of about 35 | 29,600 and 29,900. The ledger's core is full, so a core of half that speed would miss the target | 237 |

All but the backfill, the 97% and the loss of the ledger were measured with a dispatcher that gave way sooner, at 4 ms of lateness in place of 15.

## Interfaces

`python -m benchmarks.viewing.interfaces` gives the first four, as medians, busy. `python -m benchmarks.export.files` gives the next, quiet.

| Action | Time |
|---|---|
| `current()`, or any one of 1,400 epochs | 0.7 to 1.3 ms |
| All 1,400 epochs | 7 to 12 ms |
| `steer`, until it is accepted | 12 to 31 ms |
| `beamloop status` | 0.18 to 0.28 s |
| `beamloop replay` of three 6-megapixel frames, start-up included | 3.8 to 4.3 s |
| `beamloop demo` on two cores with nothing compiled, until its first verdict | 33 s |

## The control store

`python -m benchmarks.system.control_plane --store sqlite|etcd --faults 4`: real processes on loopback, a 10 kHz counter, edge
nodes that take no frames, 100 changes. Three runs each, on a 32-core machine that was oversubscribed by other work.
Each cell gives the highest median of the three, and the worst single value, in ms.

| | SQLite | etcd |
|---|---|---|
| Command to reply | 12, 66 | 17, 42 |
| Motor settled to the new epoch's first watermark | 41, 55 | 44, 80 |
| Settled frames in a transition | 26, 44 | 29, 42 |
| Age of the watermark | 19, 53 | 21, 44 |
| Oldest watermark when the store (etcd: its leader) is killed | 959, 1372 | 515, 560 |
| ... is wiped | 987, 1112 | 475, 523 |
| ... is paused | As long as the pause | 491, 515 |
| Oldest watermark when the active agent is killed or paused | 682, 693 | 743, 831 |

SQLite's process is started again at once, and its times include that start. No store or agent process used more than
0.1 core, etcd itself not counted.
