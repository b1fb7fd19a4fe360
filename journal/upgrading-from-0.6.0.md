# Does a cluster of 0.6.0 upgrade under beam?

## The problem

The transport, the saving path and the log of results had all been replaced since 0.6.0. The audit's `--upgrade` installs a patched copy of the present build, so it could not show
that the two releases get on. No fault plan had run on the new transport either. A model that wrote none of those parts ran the checks below.

## The choices

| Chosen | Set aside, and why |
|---|---|
| `--upgrade-from PYTHON` starts the nodes from another environment | Putting the old source on Python's path, which would give it this release's version and dependencies |
| One of three lanes runs in a process of the old release, and draws its own pixels | Sending it the pixels through a pipe, which the audit's process has no time for |
| The audit's gateway and clients are of the new release | To cover the old ones, 0.6.0's own audit was run once against machines that were upgraded under it |

## Upgrades

All are single runs at 400 frames/s, on a busy Xeon at 2.8 GHz. The first four restart three machines to 0.7.0, back to 0.6.0 and forwards again, and then raise the format.

| Run | Cores | Blocks given up | Slowest acknowledgement at a restart | Longest time without a fresh result | Breaches |
|---|---|---|---|---|---|
| etcd | 4 | 99 | 0.33 to 5.9 s | 1.0 to 41 s | Those blocks, which were not reduced in time, and [N2720](bugs/N2720-a-retried-stop-halted-a-later-move.md) |
| etcd, the same seed, after that fix | 8 | 0 | 0.17 to 4.0 s | 0.15 to 4.6 s | None |
| SQLite | 8 | 0 | 0.13 to 2.3 s | 0.08 to 4.9 s | None |
| etcd, a new seed, at 5cd81510 | 8 | 0 | 0.19 to 3.0 s | 0.13 to 4.8 s | None |
| Five machines under `beamloop up`, with the gateway, lanes and client of 0.6.0, forwards only | 6 | 53, not reduced in time | Up to 5.2 s | Not worked out | None, but this run does not count blocks that were given up as one |

No run lost an acknowledged frame or miscounted one. Four of these cores were fully busy before any restart, so the blocks were most likely given up for want of processor time.
The audit's detector also falls silent for 2 s now and then, and offers those frames at once. That explains the two slowest acknowledgements of the SQLite run.

Two plans were also run with mixed releases. Every node began on 0.6.0, and came back from each fault on the other release.
`lone-ledger` on SQLite and `old-store` on etcd, which wipe and roll back the store and the ledgers, had no breach.

Every Python block of 0.6.0's manual, and its two examples, ran unchanged against 0.7.0. Those that need a cluster had the demo, or one that 0.6.0's `init` had written.

**Not run:** an upgrade off loopback, where the tokens change as the changelog says; the DECTRIS and JUNGFRAU gateways of 0.6.0 against new nodes; a long history.

## What ignoring `results-1` costs

This is from the code, and was not timed. Those copies mattered only when the control store had lost its results. An upgraded ledger makes its own copy about 3 s into its first tenure,
or once it has no backlog. If every store folder is lost before that, the first result waits for the whole history, which takes [13 minutes for a shift](ledger-catch-up.md).
Nothing is lost. A second reader for that one window was not worth its code, so the changelog names the case.

## A full archive node

On real machines, a drill's drain had not ended early after three of six archive disks filled and all six nodes lost power. We suspected batches that never got a second copy.
In 15 runs in virtual time every batch got two. A full node reports that it is not ready, and the drill takes that for catching up.

## The audit's suite

Each plan ran once, on one store, with seeds from 7301, on four cores of the same busy machine, and before the release's last fixes.

| Outcome | Plans |
|---|---|
| No breach | `narrow-network`, `failing-in-a-surge`, `full-in-a-surge`, `retired-in-a-surge`, `merging`, `merging-in-a-surge`, `lone-ledger`, `lost-store`, `old-store`, `reducing-lanes`, `full-disks`, random faults |
| Void on four cores, since no pixels were lost. No breach with the same seed on eight | `wiped-in-a-surge` |
| Failed on four cores and on eight, as 0.6.0 does | `slow-disks`: [N2721](bugs/N2721-a-burst-on-slow-disks-waits-to-be-counted.md) |

Four of these cores were too few for the checks of time: results were over 1 s old before any fault.

Two more plans ran at 5cd81510, at 1,000 frames/s on four cores each. **Both failed, and neither was run again.** Neither lost an acknowledged frame.

| Plan | Breach | What the record shows |
|---|---|---|
| `replacing`, etcd, seed 7320 | An added edge node ended twice by itself | [N2722](bugs/N2722-an-added-node-ended-at-its-start.md) |
| `all-at-once`, SQLite, seed 7321 | Five epochs were not final in time, which failed four checks | The cores were overloaded, and the lanes gave up 1,074 blocks. Indexing again was still under way: it had reached epoch 42 of 48, some seconds before the audit gave up |
| The same | The motors were halted for a stop that was later rejected | That stop had been undecided for 15 s, so the manual allows the halt. The check seems to take a reply of `unknown` for a decision. It is unchanged |

**Not run:** `upgrade` with the patched build, `so-far`, `glimpses`, `trials`, the four plans of tunes, `resuming-stores`, `disputes`, `full-disks-and-a-raw-lane`, and each plan's other store.
