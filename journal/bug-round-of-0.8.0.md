# The bug round after 0.7.0

All finders, fixers and testers were models. [bugs/README.md](bugs/README.md) has the state of each bug, and each bug's file has its cost.

## First pass: rank 1 by its causes

Three testers attacked 0.7.0 for about 45 minutes each, on real processes with four cores each, while others fixed the listed bugs.

| Part | Finds | What held |
|---|---|---|
| The core under faults | N3301 to N3306 | Eight storms on both stores, with 151 faults, about 305,000 frames and 97,000 results. No acknowledged frame was lost, none was counted twice or mislabelled, and coverage never fell |
| Clients and connectors | N3321 to N3330 | 232 commands and 50 stops under faults moved nothing twice. 19 trials and holds, 8 tunes and 34 DECTRIS series were right. Ice, near misses and thresholds gave no false verdict |
| The operator's tools | N3341 to N3347 | Restores, the replacement of every disk, the retirement of every node and a lack of inodes lost no hit |

Each group of fixes then had a new tester for about half an hour. They found N3501 and the later ones, most of which the fixes had caused, and mended what was small and sure.
Those mends had no tester of their own. They also read every changed test. Only `jungfrau_ports` is looser than before: it allows a queue of 0.6 s where it asked for 0.3 s (N3150).

### Speed

Three runs each, in turn, on a quiet machine of 32 cores. The code was 143876eb, which has the fixes of the saving path and of the reducer.

| | 0.7.0 (3110098a) | After the fixes |
|---|---|---|
| `storage.pixel_path --cores 12 --lanes-per-edge 4`, hits/s | 329, 531, 517 | 525, 526, 520 |
| The slowest 1% of its acknowledgements, s | 2.4, 1.3, 1.7 | 1.0, 0.8, 0.8 |
| `system.whole_machine --shares 0.8`, frames/s saved | 6,439, 6,831, 6,604 | 7,066, 7,088, 6,782 |
| The reducer alone, frames/s | 11,181, 10,992, 10,886 | 11,349, 11,345, 11,559 |
| The slowest 1% from capture to a viewer, s | 0.74, 0.57, 0.57 | 0.61, 0.64, 0.64 |

The host took more time from the runs of 0.7.0, above all from the first, so this shows no cost, and no gain either. Neither holds 80% of the reducer's rate.
On one core, N3112's fix made a blank 7 to 10% dearer, which these runs do not show.

### Leads that nobody followed

- Exporting a stopped cluster probably blocks `up` until it ends. Earlier experiments are never trimmed. Deleting a copy such as `experiments/a.bak` may mark the real one deleted.
- A stop that was retried on a paused IOC once halted a later turn by hand. One stale moment at a Bluesky trigger's deadline fails the scan. Manual knobs may revert to `start` in a new experiment.
- Under a limit on its address space, an edge node once hung without ending. A node's `MemoryError` rejects a block, which the lane then gives up without trying another node.
- One pulse id that is out of order makes every `add_values` sort the whole run again. A value that is named like a knob takes that knob's tolerance.
- A coarse counter that jumps, followed by a pause, confirmed up to 21 frames too many in a probe. With N3106, trickling calls may keep a paused peer from timing out.
- `so_far` ignores that a pair is in doubt. Glimpses may be too young after a gateway's pause. A burst frame with the cells 255 and 0 may get cell 0.
- A standby may halt a record at rest whose target a cut-off agent then writes, and the ordered stop would skip that record. A plain knob's `stop` that fails is only logged.
- Acknowledgements compare only frames, so later lost pixels may stay hidden. N3564's script once found no `edge_down` event at all, which was not traced.
- `find_best` spends all of a finite `most_s` on its first position. After N3522's fix, `commission_stops_all_verdicts` called one of two changes in time, on crowded cores.
- Not tried: tokens and HTTPS, NFS, limits of a cgroup, and racks in an overload of the processors.

### Not done

- The earlier cases were rerun only where a fix was near. The audit, the drills and a whole rolling upgrade from 0.7.0 were not run, only the upgrade of single parts.
- The case `motors/bluesky_starts_a_motor_after_stop` needs exit status 0 from a late stop, which was N3327. A copy that needs 1 passes.
- The holes N708 to N712 and N874, and N608, N696, N2162, N2163, N2722 and N714.
- N651 and N3032: the proposed cure changes the timing of about twelve earlier cases that declare `upset_s = 0`. The 5% was measured again on only five pairs of jet and wait.
- Codes on alarms, clock errors for simulated hosts, the checker of the first screen, and the healthy run of ten minutes.
- 500 seeds of the new faults of published results, of which nine were run. The JUNGFRAU 4M at 2,200 frames/s. The older bugs of indexing and merging.

### The end of the first pass

The same two benchmarks on 58371d50, the last commit of the pass, gave 529, 502 and 560 hits/s (0.7.0: 421, 538, 535), and 6,232, 6,830 and 7,101 frames/s (6,654, 7,637, 7,430).
This time the host took more from the new code. So the fixes may have cost several percent of the frames.

That commit passed CI here and failed it on another machine, in two tests on real processes. Both were faults of the product that only a quickly starting command could see:
[N3761](bugs/N3761-status-hid-a-new-warning.md) and [N3762](bugs/N3762-a-drained-node-said-that-it-was-not.md).

## Second pass: speed

Six models worked on speed, and two on lost data and wrong answers. Another [read every changed test](review-of-changed-tests.md). None of this pass's fixes has yet had a tester on real processes.
Each change's own gain is in [judging](judging-in-a-second-process.md), [the fold](a-brief-fold.md), [the age](the-age-of-a-result.md), [priorities](frames-come-first.md), [the lane](a-cheaper-hit.md), [reused files](reused-files.md) and [small saves](small-saves.md).
[The surge](the-surge-after-0.7.0.md) has the runs on 16 machines.

These are three runs each, in turn, on a quiet machine of 32 cores. The code was a78011d2. The host took most from its second run.

| | 0.7.0 | Now | Target |
|---|---|---|---|
| `ledger.freshness`, on half a core: fresh at 6,000 hits/s | 100% each | 100% each | 99% |
| The same with a move every 2 s | 99.8, 99.9, 96.7% | 100% each | 99% |
| Verdicts that came before the next move, of ten | 6, 4, 2 | 10 each, after 0.8, 0.6, 0.6 s | |
| The slowest 1% of stated ages, s | 0.95, 0.88, 1.08 | 0.34, 0.29, 0.31 | |
| The ledger's longest step, ms | 109, 83, 86 | 14.3, 10.8, 10.0 | 10: **missed** |
| `pixel_path` on 12 cores, hits/s | 478, 546, 561 | **543, 459, 392** | 750: **missed** |
| Processor time a hit: lane + node, ms | 13.3 + 8.2, 13.4 + 6.9, 13.3 + 6.9 | 12.3 + 5.9, 12.7 + 5.8, 12.7 + 7.4 | |
| Busy cores; the archive's longest lag, s | 10.1, 10.9, 11.2; 1.2, 1.5, 0.8 | 9.6, 8.2, 7.7; **4.6, 5.2, 5.0** | |
| Offered 1,500 hits/s: saved | 513, 527, 523 | **561, 366, 414** | 90% of the best |
| Its slowest 1% of acknowledgements, s | 4.8 each | **7.4, 14.3, 9.9** | 2: **missed** |
| `whole_machine`: frames/s saved, of about 9,000 offered and 11,250 for the reducer alone | 7,133, 7,342, 7,416 | 7,104, 6,573, 7,305 | All: **missed** |
| Its slowest 1% to a viewer, s | 0.54, 0.59, 0.52 | 0.57, 0.53, 0.57 | 0.25: **missed** |

**The ledger's side succeeded, and the pixels' side did not.** A hit is about a tenth cheaper, but the rate did not rise, cores idle, and the archive lags more.
The gains that each part showed on a few busy Zen 5 cores did not add up on this machine, and no such comparison was made before the work had ended. That was a mistake in the plan.

To find the cause, we undid five changes one at a time, with one run each on another such machine. **That did not find it.** The host took more from each of those runs than from the unchanged one, which was as good as 0.7.0's best.
So the host may explain the lag, or the new code may suffer more from a busy host. Reused files are the first suspect for the lag, and the lane's second search for its 19 to 21 ms in two of the overloads.

| Undone | Reused files | The lane's later giving way | Counting first | Larger hashes on the loop | Relief among archive nodes | Nothing |
|---|---|---|---|---|---|---|
| Hits/s | 451 | 463 | 419 | 452 | 487 | 558 |
| The archive's longest lag, s | 1.9 | 3.8 | 4.7 | 5.1 | 3.9 | 1.2 |
| Cores that the host took | 0.9 | 0.8 | 1.1 | 0.6 | 1.1 | 0.1 |

`whole_machine` saves 58 to 65% of the reducer's rate, as before. [Small saves](small-saves.md) accounts for its cores: nearly all that is not reducing is spent on waking event loops.
The brief's three failures [still fail on eight cores](the-age-of-a-result.md#three-failures-on-eight-cores), where the surge needs about eleven. Three later runs at 501d3d80, of which only the first had a quiet host, saved 92, 67 and 91% of the frames, and were fresh for 99.97, 76 and 99.98% of the time.
Only 3, 5 and 7 of ten verdicts came on time, and in two runs one never came. The surge on a narrow network failed too, though its quiet run counted every frame, stayed fresh and gave 89% of the network to pixels.

### Leads

- The judging process runs at the ledger's priority. Nobody measured what that takes from the lanes, or its memory. A benchmark's ledger once vanished without a word, under a tracing patch.
- Reused files have met no real power cut at a rate that trims, except in the runs with full hits. No real process of 0.7.0 has run beside the new ledger, age or edge node.
- In the three failures, two lanes lost frames at 8% hits after the surge, perhaps to the workers' backfill.
- A backlog of old epochs is folded a fifth more slowly. `audit.machines` has a knob whose trials cannot reach a winner. `find_best_stops_on_the_flank` failed once on crowded cores.

## Third pass: the faster system at its limits

Three new testers attacked 501d3d80 for about an hour each, on real processes with four cores each, while six others fixed bugs.

| Part | Finds | What held |
|---|---|---|
| The core | N3801 to N3804. N3802 and N3803 are of rank 1 | 19 faults beside reused files, 11 of them power cuts: every stored hit was as sent. 575,000 frames in overloads with 26 faults: results matched the disks, and no age was too young. Two storms with 48 faults gave no wrong answer, but the one on etcd was mostly stale |
| Clients and connectors | N3821 to N3828 | 189 quick moves under faults of the ledger and its judge had no wrong verdict. Four trials, four tunes, 1,903 DECTRIS shots and 2,113 JUNGFRAU shots were right. EPICS, manual knobs, Bluesky, tokens and the page were not tried |
| The operator's tools | N3842 to N3844, N3846 | Four rolling upgrades from real 0.7.0 processes, with 202,000 frames, lost and mislabelled no acknowledged frame. Restores, replaced nodes and full disks lost no hit |

Six more testers then attacked the fixes for 20 to 30 minutes each, and [read the changed tests](review-of-changed-tests.md#the-third-pass). They found N3981 to N3983, N3991 to N3993, N4001, N4002, N4011, N4012, N4021 and N4022.
Of the mends that followed, only those of N3982 and N4001 had a new tester of their own. The machine was crowded throughout, with a load of 50 to 200.

### What the fixes cost

| Fix | Cost |
|---|---|
| A steady epoch reaches only to a frame that an edge node has (N626, N3642) | Transitions are up to 23 ms longer, and take the frames that still wait in lanes. While no frame arrives, `captured` stands still |
| Counting first is undone (N3861) | In virtual time, a lane that is short of cores counts 86% of its frames in place of 100%, and keeps the pixels of 86% in place of 73% |
| The 5% on a jet that turns rough (N666, N2546) | The slowest 1% of twofold changes take 11 s in place of 6 |
| TLS and MACs within a site (N710) | A small call takes about twice the processor time. Reading pixels for exports and workers takes 2.3 s a GB, where it took 0.5 to 1.1 |
| JUNGFRAU tags need evidence (N3823) | A triggered detector is `untagged` after a stop that skips a number, or if it is set back to another number than 1 |
| A returning jet must show its ring (N4001) | 50 to 80 good frames are not usable at each return, if the lane is behind. With a jet that flickered, that was 53 to 57% of them |

### Speed

Three runs each, in turn, on a quiet machine of 32 cores. The code was 40243673, which has all of the fixes above but the last two.

| | 0.7.0 | After the fixes |
|---|---|---|
| `pixel_path` on 12 cores, hits/s | 459, 489, 506 | 477, 502, 511 |
| The archive's longest lag, s | 1.0, 1.1, 1.1 | 1.2, 1.0, 1.1 |
| Offered 1,500 hits/s: saved | 530, 371, 508 | 500, 523, 504 |
| Its slowest 1% of acknowledgements, s | 4.8, 10.6, 4.9 | **6.5, 9.6, 11.0** |
| `whole_machine`, frames/s saved | 7,307, 7,033, 6,787 | 7,137, 7,475, 6,986 |
| Its slowest 1% to a viewer, s | 0.59, 0.57, 0.65 | 0.53, 0.55, 0.63 |

The second pass's loss of rate is gone. The run of 0.7.0 that saved 371 lagged by 8.3 s while the host took two cores, so 0.7.0 had that weakness too, and N3862 is its likely cause.
Acknowledgements in an overload are still slower than in 0.7.0. Blocks now wait for the node (8 to 11 s at the slowest 1%), where they waited for a reducing thread.

A second comparison, of 36f92f64, had a quiet host only at first. `pixel_path` gave 466, 472 and 370 hits/s (0.7.0: 480, 504, 154), and `whole_machine` 6,442, 6,439 and 3,454 frames/s (6,487, 6,762, 2,819).
The host took several cores in each last run. So the fixes may cost about 5%.

On that machine, `quick.toml` and `three-failures.toml` passed unchanged in the new code's one quiet run. **`quick.toml` failed in its two runs on the busy host**, with 83 and 86% saved, while 0.7.0 passed all three.
How busy the host was during each drill is not known. On seven cores of another machine, side by side and twice, both versions failed it: the new code saved 87 and 95% and was always fresh, and 0.7.0 saved 92 and 100% and was fresh for 73 and 94% of the time.
So a starved machine may now save about 5% fewer small frames. That was not traced. The MACs and the agent's more frequent questions to the edge nodes are the suspects.

### The cases of 0.7.0

Of the 102 cases, 97 passed at 54d3bd5c, side by side on all cores. Two failed: a map's (N4041, since fixed), and commissioning's (N3137, which fails now and then, and is open again).
Three ended in their set-up, so they show nothing. The shift report's asserts stored format 3, and a copy without that number passed earlier. `large_block_never_crosses_a_narrow_network` found its network not as planned, and was not repeated.
`ledger_with_a_new_disk_forgets_a_wait` twice waited in vain for the ledger to read its history in the background. The ledger became active without having put any off.

### Leads

- In a rolling upgrade that went back to 0.7.0's lanes, 5 of 1,408 frames of a steady epoch were marked as not usable. With JUNGFRAU tags, a new ledger once erased its checkpoint when an agent of 0.7.0 took over. Neither came again.
- With 1,114 epochs, a late lane and two wiped ledgers, 82 old epochs still lacked acknowledged frames after a minute. Old epochs catch up at about 15 a second.
- After `reindex`, a `final` epoch twice changed from undecided to "Worse". In a rolling upgrade, a final epoch's `against` changed while every node was still of 0.7.0.
- If another program keeps an edge disk full for some seconds, trimming stays stuck until room is freed.
- A stopped cluster's export takes a store that refuses for an empty one, and exits with 0. An edge node of 0.7.0 can start after `raise-format`, without MACs or TLS. N3991's check misses a lane that serves no counter.
- An acknowledgement also covers a loss that has grown since it was looked at. Noise that makes hits raises nothing without a cell. N4021 probably stays silent where ids begin again between runs.
- The processor time of an indexing plug-in's child processes is not counted, so its urgent hits may barely give way to lanes.
- N3824's script once listed 15 frames as missing that never were. `find_best_stops_on_the_flank` went stale on crowded cores again.

### Not done

- The 5% is shown on 56 of 304 pairs of jet and wait. The rest needs about 20 core-hours.
- 17 of the 500 new seeds ran, all clean. The audit, the fault matrix and the cases from before 0.7.0 were not run, nor the JUNGFRAU 4M at 2,200 frames/s.
- A healthy run of ten minutes raised no condition, but a second one on crowded cores raised two for a few seconds. It needs quiet cores.
- No new attempt was made at N615, N622, N632, N642, N645, N670, N671, N682, N714, N1320, N1521, N2121, N2342, N3010, N3022, N3040 or N3421.
- Some open bugs have no expected failure: N2121, N2184, N2276, and the rests of N710 to N712, N2162, N2800, N3001, N3328, N3502, N3821, N3828 and N3922.
- The code that serves only running nodes of 0.6 and older is still there.
