# Figures that the manual gave before release 0.7.0

The manual now gives only the figures of the main job. These are the ones that it held before, most of them of release 0.5.0, or of a build on the way to 0.7.0.

### Against the targets

Rates were held for only 8 to 10 s. A range is of three runs, and any other figure of one.
The rates are for senders that lend their pixels. A lane checks every pixel of any other array, which nearly doubles its work on blanks.

| What | Measured, worst run included | Target | Method |
|---|---|---|---|
| Large frames, 2% hits | 7,000 frames/s held, with capture to viewer p99 197 ms | 150 ms: **missed** | `system.whole_machine --rates 7000` |
| The same, offered 80% of the reducer alone, which does 11,160 to 11,598; this build | 6,946 to 7,345 saved a second, or 78 to 79% of those offered; p99 642 to 1,043 ms | All saved: **missed** | The same, `--shares 0.8` |
| One of four edge nodes dies, at 5,800 frames/s | All saved; p99 458 ms | 400 ms: **missed** | The same, `--fault kill` |
| Small frames, 2% hits, overloaded | 66,538 to 81,547 saved a second | 50,000 | The same, `--side 256` |
| Large frames, 60% hits, on 12 cores; this build | 487 to 542 hits/s, at 20 to 22 ms of CPU each; acknowledged p99 0.8 to 0.9 s; archive 1 s behind. One run on a host that paused it gave 369 | 750, at 14 ms: **missed** | `storage.pixel_path --cores 12 --lanes-per-edge 4` |
| 375 hits/s offered to 8 cores; this build | All saved; acknowledged p99 0.23 and 0.59 s; archive 0.3 and 0.9 s behind. With both nodes on one virtual disk of 1.2 GB/s, 280 a second | All, with p99 0.25 s: **missed** | The same, `--cores 8 --hits-per-s 375` |
| One of four edge nodes is killed, at 210 hits/s a machine of 6 cores; one run | All saved; p99 186 ms | 400 ms | The same, `--edges 4 --cores 6 --lanes-per-edge 2 --hits-per-s 210 --kill-s 2` |
| 12 cores, with records made beforehand; one run | 918 hits/s, or 2.0 GB/s written | 4 GB/s: **missed** | The same, `--cores 12 --beforehand` |
| 2,500 large frames/s, 60% hits, two edge nodes | No run ended within 80 to 90 s | All saved: **not shown** | Both of those |
| Processor time for a drill of 30 s, small frames, 10 kHz | 312 to 326 s, or 13% more than 0.4.0; p99 92 to 95 ms | 3% more: **missed** | `system.drill_cpu` |
| 25 twofold changes at 10 kHz, real processes on 20 busy cores: so far | Median 0.26 s, worst 0.75 s | 0.5 s; 99% in 1 s | `verdicts.verdict_drill` |
| Their verdicts, with `upset_s = 1.2` | Median 1.85 s, worst 3.27 s; 24 within 3 s | 99% in 3 s: **missed** | The same |
| Hits that a held jet keeps through two failures, on 8 busy cores | 85.7% of the best possible | 92%: **missed** (85% without the solvent ring) | `beamloop drill scenarios/hold-the-jet.toml` |
| DECTRIS bslz4, 2% hits; one run of 15 s | 3,272 frames/s | 3,600: **missed** | `edge.dectris_gateway` |
| JUNGFRAU 4M on 16 ports, 2% hits; single runs of 12 to 30 s | Of 2,200 frames/s, 99.2% saved. Of 3,000, 1,976 frames/s | All of 2,200: **missed** | `edge.jungfrau_gateway` |
| The same, 30% hits | All saved at 1,100 frames/s | 1,100 | The same, `--hits 0.3` |
| JUNGFRAU 16M on 32 ports, 60% hits; one run of 12 s | All saved at 120 frames/s | 120 | The same, `--modules 32 --interfaces 1` |
| A generator as the source, frames of 8 MB; one run | 770 frames/s, or 62% of a hand-written lane | 80%: **missed** | `edge.source_gateway` |
| A real merge process on 8 cores, with made-up intensities | 5,956 to 5,990 of 6,000 hits/s, at worst 3.1 to 5.1 s behind | All, within 10 s | `centre.merge_intake --rate-hz 6000` |
| The leading ledger at 6,000 hits/s, with 16 stand-in logs | 0.52 to 0.61 cores | Half: **missed** | `ledger.ledger_load --stand-ins --edges 16 --rate 10000 --hits 0.6` |
| Live view of large frames, on a busy core | 0.12 cores, or 0.4% of the machine | 2% | `viewing.live_view` |

These were measured earlier, on Zen 3 or Zen 5.

| What | Measured, worst run included | Target | Method | Release |
|---|---|---|---|---|
| Processor time for 10 s of small frames, 10 kHz, 60% hits | 152 to 159 s | 121 s: **missed** | `system.pipeline_cpu` | 0.4.0 |
| Every edge node down for 30 s, at 4,000 frames/s | No frame missing in three runs | None missing | `system.whole_machine --fault outage` | 0.3.0 |
| Time fresh in an overload of eight cores; single runs | 99.9% at twice the capacity, 99.4% at four times and 98.5% at nine. More load saves no less | 99%: **missed** at nine | `faults.overload --highest 5000 --times 2,5,10` | This build |
| Ledger's memory over a shift | 533 rising to 632 MB, and 690 at most; one run | Flat: **missed** | `ledger.ledger_shift` | 0.3.0 |
| Start of an archive node of 203 TB | 1.8 to 2.6 s | 30 s | `storage.storage_upkeep` | 0.3.0 |
| Longest stall of an edge node that trims | 13 to 23 ms | 20 ms: **missed** | The same | 0.3.0 |
| Capture to 1,000 viewers, p99 | 114 to 118 ms | | `viewing.viewers` | 0.3.0 |
| Export with pixels, four Zen 5 cores | 180 to 200 MB/s, before exports integrated their crystals | Half the disk's speed: **missed** on a fast disk | `export.export_shift` | 0.3.0 |
| Audit of a shift | 8.5 minutes with 16 edge nodes, and 34 with four; extrapolated | 10 minutes | The same | 0.3.0 |

[Verdicts](../docs/reference/verdicts.md#time-to-verdict), [quick statements](../docs/reference/verdicts.md#the-quick-statement) and [trials](../docs/how-to/trials.md#how-long-a-trial-takes) have their times on their own pages.
These missed targets have tests, which are marked as expected failures.

| What happens | What to do | Test |
|---|---|---|
| When the pixels need over about twelve times what the hutch's network carries, results are stale | Lower the rate. Commands still get through | `edge/narrow_network::results_stay_fresh_in_a_surge` |
| A takeover works through 200 recent epochs at once, where the aim is 50. That number does not grow with the experiment | Give each ledger a core of its own | `ledger/many_epochs::the_work_that_a_takeover_does_at_once_does_not_grow_with_the_epochs` |

### Long experiments

The table is of one run on four busy cores, with real edge nodes, ledgers and API, at 40 frames/s. It had SQLite and no real agent, and came before the present log of results.
The old experiment's first 217,600 epochs were written, not counted.

| | 2,100 epochs | 218,300 epochs | Target |
|---|---|---|---|
| Memory of each ledger | 261 and 276 MB | 388 and 418 MB | 1.3 times: **missed** |
| Memory of the API | 188 MB | 194 MB | 1.3 times |
| A ledger's takeover | 0.25 to 0.30 s | 0.28 to 0.31 s | 2 s |
| Restart of everything | 4.6 s | 10.0 s | 15 s |
| `status`; `epochs --last 50`; `compare` | 402; 333; 372 ms | 420; 370; 416 ms | 1.5 times |
| The dashboard's first list of epochs | 68 ms | 116 ms | 1.5 times: **missed** |

`ledger.many_epochs` now has etcd and real agents too. At 2,050 epochs, a ledger's takeover took 0.25 to 0.30 s, an agent's 0.37 to 0.43 s, and a restart of everything 9 to 10 s.
At 214,600, etcd's file had 100 MB and the one ledger 350 MB. Takeovers and restarts have not been timed at that age with it.

### On several machines

These are [drills](../docs/how-to/drills.md#several-machines) on edge machines of 8 Zen 5 cores, which pass about 100 MB/s and have disks of 8 GB. No acknowledged frame was lost.
The journal has the set-up and the worse runs, of [this build](where-the-time-goes.md) and of [earlier ones](the-surge-at-full-size.md).

| Drill | Result | Capture to viewer, p99 |
|---|---|---|
| `scenarios/surge.toml` on 16 machines, with 16 workers and a faint background, so that the hits fit the network; one run of this build | Always fresh, and every counted hit was archived. **Missed:** 97.8% of the surge's frames counted, against 99.9%, and one verdict took 3.4 s, against 3 | 0.55 s |
| The same with full hits, which do not fit; one run of this build | **Missed:** 94.8% counted, fresh 95.4% of the time, and one verdict took 3.7 s. Only 23% of the hits kept their pixels twice | 1.6 s |
| 16 machines, 35 kHz (294 GB/s), 2% hits; one run | Always fresh. **Missed:** 97.6% saved. Fifteen machines saved all of their 18.4 GB/s | 0.19 s |
| The same, 10% hits; one run | **Missed:** 84.9% counted. Fresh 98.8% of the time | 0.83 s |
| 4 machines, 400 large frames/s, 8% hits, 31 power losses; one run | Always fresh, and no acknowledged frame lost | 0.38 s |
| `scenarios/large-cluster.toml`: 64 edge nodes and 1,000 workers on 48 machines, 35 kHz, up to 60% hits; one run of 0.3.0 | The leading ledger took 0.64 cores, which **misses** the target of half | 0.21 s |

### Recovery from faults

`faults.fault_matrix`: 10 kHz of small frames, 60% hits, etcd, one run for each role. **All three runs failed.** No promise check failed, but frames went unsaved, and viewers
were stale at times until 6 to 10 s after a fault, against 2 s at most. The cores waited for their host 41% as long as they ran. That may be the cause, but it is unproved.

| Role | Faults | Sent frames saved twice |
|---|---|---|
| edge | Kill, pause, power loss, wipe | 85.1% |
| ledger | Kill, pause | 91.0% |
| store | Kill, pause | 94.3% |

Release 0.3.0 lost no frame in [the whole matrix](measurements.md#recovery-from-faults), on 16 Zen 5 cores.

On a quieter host, the kill and the pause of an edge node alone passed in three runs of three, with no frame missing and no result older than 0.43 s.

### Peak finding

`edge.peak_finding --om PYTHON`: large frames with three gains, one busy core, three rounds beside OM 23.8.3.
Speed is against its fast mode, and **misses** the target of 25 times. Recall and false peaks are against its normal mode, tuned.

| Frames | ms a frame | Speed-up: worst round, median | Recall: ours, OM | False peaks in all: ours, OM |
|---|---|---|---|---|
| Typical | 1.49 to 2.32 | 19.7, 23.3 | 0.94, 0.85 | 0, 1 |
| Weak | 1.40 to 1.62 | 19.6, 21.0 | 0.52, 0.33 | 0, 3 |
| Ice rings | 1.96 to 2.60 | 14.1, 17.1 | 0.75, 0.56 | 0, 3 |
| So bright that half of the solvent ring switches gain (0.3.0, 20 rounds) | 2.80 to 4.07 | **8.3**, 13.6 | 0.81, 0.62 | **11**, 0 |

On real frames that need no calibration, a busy AMD EPYC was 8 times as fast as OM, and 4 in the worst round, which **misses** 12.
A typical hit is stored in 1.06 MB, against 1.43 for bitshuffle with LZ4, in 3 to 4 ms (`edge.pixel_compression`).

`edge.reduction --real FOLDER`, three runs: the whole reduction of a simulated hit takes one quiet core 6.4 to 6.8 ms. A busy core takes 14.8 to 15.5 for a real PILATUS 6M hit of 488 peaks, and 22 to 24 for one of 1,721.

### Indexing

`science.indexing --real FOLDER`, one busy core, one run. The peers were timed beside 0.3.0 on another machine, TORO three times. xgandalf ran once, and is 2 to 4 times quicker on idle cores.
The data are from the amarcord test suite (CPV) and from Waterman, Brewster and Sauter (LD91). The target of 295 for LD91 is **missed**.

| | Built in | TORO | xgandalf, fast | xgandalf |
|---|---|---|---|---|
| CPV, ms a frame | 0.65 | 36 to 44 | 350 | 2,713 |
| CPV, right of 243 | 241 | 227 | 229 | 240 |
| LD91, ms a frame | 0.15 | 13 to 20 | 176 | 1,447 |
| LD91, right of 300 | **294** | 293 | 291 | 292 |

### Geometry and cell

On 0.3.0, in one busy run each, a corrected centre was off by at most 0.22 pixels and a distance by 0.26%, within 4.2 s (`science.geometry_refinement`).
All 51 single cells were found within 2.6 s, and a second form in two cases of three (`science.cell_search`).

