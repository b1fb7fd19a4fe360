# Do the promises hold on the new saving path?

The saving path, the verdict model, the gateways and the store of old epochs had been replaced, and almost no fault drill had run since. A model that wrote none of them ran these checks.
[The audit's README](../audit/README.md) lists each promise with the check that tests it.

## Drills, on a quiet machine

| Drill | 0.6.0 | 65842466 | 27db92f5 |
|---|---|---|---|
| 30 s at 10 kHz with three moves, on 8 cores | Passed 2 of 2 | Passed 1 of 2, and 1 of 3 beside a demo | Passed 2 of 3 beside a demo. Two ran beside the next row too |
| 165 s with a surge, a brown-out and an edge node's power loss, on 16 cores with disks in memory | Not run | Not run | Passed 2 of 2. Verdicts on yield took 1.3 to 3.0 s |

One more round of the first row, in which the host took the cores away, failed for both 0.6.0 and 65842466. The first drill keeps about six of its eight cores busy, and has become slower in its tail.
Its 99th percentile to an acknowledgement was 0.10 to 0.27 s in 0.6.0, 0.32 to 0.64 s at 65842466, and 0.86 to 1.58 s at 27db92f5. The last two were timed in turn. We did not trace that.
The failures were of time: a fresh share of 95.5 to 98.9%, one late verdict, or [a long transition](bugs/N2603-the-agent-waited-behind-edge-nodes.md). No count was wrong.

## The audit, on four cores of an overloaded machine

All but the last run are of 65842466. No acknowledged frame was lost, no frame was counted twice or under a wrong setting, no coverage fell, and no command was applied wrongly.

| Plan | Breaches |
|---|---|
| `failing-in-a-surge`, `wiped-in-a-surge`, `lost-rack` | None |
| Random faults, with SQLite and with etcd | Both showed [N2600](bugs/N2600-a-glimpse-mixed-late-frames-with-new-ones.md). With etcd, results stayed 1.3 to 5 s old to the end, and said so |
| `reducing-lanes` | The audit took near misses for sampled blanks. It is mended, but was not run to the end again |
| `narrow-network` at 400 Hz | Rows waited 3.6 s, and a lane gave up 56 blocks that were not reduced in time. The client turned stale [0.10 s late](bugs/N2321-narrow-networks-still-delay-rows.md) |
| `narrow-network` at 200 Hz, at 4dcc8277 | None |

**Not run:** the fault matrix, and any plan with faults of nodes on the compiled sockets and disks, or on the one log of results. Those have only their tests and the second drill above.
`python -m audit.suite` on quiet cores should come before a release.

## False verdicts on jets from outside

`python -m benchmarks.verdicts.outside_jets`, at 10 kHz, before the model's changes in e1cecb29:

| Cases | Idle moves of each | False verdicts |
|---|---|---|
| The first twelve jets, without a wait and with the default | 150 | 0 to 2.7% |
| Four upsets of the hit rate, after commissioning | 100 | 0 to 1% |
| An upset of indexing alone, after commissioning | 100 | 4%, as many as there were shifts |

So few moves show no gross excess, and cannot prove the 5%. Commissioning watched only the hit rate, and now watches indexing too. The benchmark's own copy of it does not yet. Its last six jets have not been run.

## Two flaky tests

- **Ports in use.** The audit's test took fixed ports from 14500. Those are where `experiment serve` starts a node whose own port is near 13500, so two jobs could collide. That was found by reading. The audit now starts at 4100.
- **Trials and tunes lost frames.** We guessed that the demo had grown dearer. It had not: it keeps 1.97 to 1.98 of its two cores busy at both 65842466 and 27db92f5, so any slow host overloads it.
  Those tests now run the same demo on all four cores of their job. `api/demo` still confines it to two.
