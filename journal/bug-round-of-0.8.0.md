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
