# The surge on sixteen machines, after the speed work

## The questions

One machine holds two edge machines of the surge at most, and its network and disks are not real ones. [Release 0.7.0's tables](release-0.7.0-at-scale.md) showed where the time went before.

1. With the first changes to the ledger, the age, the lanes and the nodes, where is the limit now? That run comes while there is still time to follow it.
2. Does the final code count 99.9% of the surge, keep results fresh for 99% of the time, and give each verdict within 3 s, with small hits and with full ones?
3. What does 0.7.0 do on the very same machines? Hosts differ by more than most changes.

The brief's 16 edge machines are the smallest cluster that answers them. Sixteen workers with many slots stand in for 400, as before.

## The machines and the drill

There were 40 virtual machines on shared hosts: 16 edge machines of 8 cores, 12 archive machines of 2, eight of 4 for workers and brokers, three of 4 for control with etcd, and one for the instrument and the viewers.
The drill was `scenarios/surge.toml` with its own seed, and 16 workers of 1,600 slots. *Small hits* have `background_photons = 0.01` and `solvent_ring_photons = 0.04`, and take about 0.1 MB. *Full hits* take 1.1 MB, and cannot fit the network.
The link had a round trip of 40 ms and 9 Gb/s, but 3 Gb/s from 24 to 45 s. One edge machine lost its power at 29 s, and was started at 45 s. The two sets of machines took 131 core-hours.

*Counted* is the share of the surge's frames, on the 15 live lanes, that have a saved row. *Fresh* makes no allowance for the faults. The targets are 99.9%, 99%, and each verdict within 3 s.

| Machines, code | Hits | Counted | Fresh | Verdicts, s | Counted hits with two copies of their pixels | The hosts took, of the edge machines' time: mean; most |
|---|---|---|---|---|---|---|
| Zen 4, halfway (32e57482) | Small | **99.77%** | 100% | 1.9, **3.6**, 1.5 | 99.7% | 3%; 19% |
| | Full | 100% | **94.5%** | 1.9, **4.9**, 2.1 | 22% | 2%; 17% |
| Zen 5, after the work (89555cf7) | Small | 100% | 100% | 2.4, **3.9**, 1.5 | 97.6% | 11%; 54% |
| | Small | 100% | 100% | 1.9, **4.0**, 1.6 | 98.0% | 12%; 38% |
| | Full | 100% | 99.98% | 2.0, **3.8**, 1.6 | 66% | 8%; 32% |
| The same Zen 5 machines, 0.7.0 | Small | 100% | **89.3%** | 2.1, **3.9**, 1.6 | 100% | 9%; 22% |

The last run with full hits had archive disks of 24 GB in place of 8, and a drain of 150 s in place of 60. That, and not the code, raised the share of pixels.

The drill records what its clients send and get back, and checks that against the five promises. No run lost an acknowledged frame, counted a frame twice or under the wrong setting, stepped back, or gave a false verdict.
Both runs with full hits failed the share of frames that are saved twice, and the check on backfill. Every hit was indexed, but the archive was not done with the pixels, so seven epochs and then one were not final.
Only 0.7.0 failed the check on transitions. The first run with full hits showed [N3661](bugs/N3661-a-slow-backlog-silences-a-nodes-feed.md), which was all of its stale time.

## Where the time goes

Times are seconds from the first frame. The limits are counted [as before](where-the-time-goes.md#the-first-table-at-65842466). The shares are of the cores' time from the surge's start to the 90%.

| Step | Limit | Half | 90% | Last | Computing | Kernel | Disk | Taken by the host | Idle | Sent, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|
| **Small hits, the first run after the work:** saved twice | 50 | 50.1 | 54.3 | 73.3 | 28% | 13% | 2% | 11% | 47% | 73 |
| Archived twice | 52 | 65.9 | 69.6 | 70.4 | 18% | 33% | 0% | 13% | 36% | 44 |
| Indexed | 53 | 53.3 | 56.0 | 56.0 | 18% | 6% | 0% | 7% | 70% | 0 |
| **Small hits, 0.7.0:** saved twice | 50 | 50.2 | 52.3 | 59.4 | 35% | 12% | 2% | 9% | 41% | 72 |
| Archived twice | 52 | 65.4 | 68.5 | 71.0 | 17% | 30% | 1% | 14% | 37% | 40 |
| Indexed | 53 | 60.6 | 60.9 | 60.9 | 15% | 5% | 0% | 4% | 76% | 0 |
| **Full hits:** saved twice, as far as they ever were | 154 for all | 104.6 | 108.8 | 108.9 | 19% | 14% | 1% | 8% | 58% | 99 |
| Archived twice, 58% of them | | 176 | 210 | 229 | 20% | 36% | 1% | 14% | 29% | 57 |
| Indexed | 53 | 53.4 | 54.3 | 54.3 | 18% | 6% | 0% | 10% | 67% | 0 |

| In the surge: typical and slowest 1%, in s | Small hits, two runs | 0.7.0 | Full hits |
|---|---|---|---|
| Capture to acknowledgement | 0.17 and 30; 0.18 and 17 | 0.17 and 10 | 1.4 and 57; 15% of the frames got one |
| Age of the current result | 0.31 and 0.40; 0.32 and 0.52 | 0.44 and 1.0 | 0.41 and 0.9 |

A lane took 2.0 cores, where 0.7.0's took 2.5. The leading ledger's loop still takes 0.7 to 0.8 of a core, since it commits as often as it can. Idle edge cores waited for the beam, or with full hits for the network.

**Why the last ones were last.** The host took 54% of the second last edge machine. The very last lost only 2%, but sent only 30 MB/s. Its alarm named the network to its partner, which was probably that machine.
The host took 37% of the last archive machine.

## Lost pixels on starved machines

The new code lost the pixels of 2% of the small hits, unacknowledged and listed, where 0.7.0 lost none. All but 80 of those were on machines whose hosts took 21 to 54%, and 0.7.0's run had none above 22%.
We suspected the rule that [a lane counts first](frames-come-first.md#a-lane-counts-first). So four edge machines were held to few cores, in one run of each release without other faults.

| Of the surge's hits: counted; with pixels | Two cores | Two cores | Three cores | Three cores |
|---|---|---|---|---|
| 0.7.0 | 39; 39% | 46; 46% | 81; 81% | 100; 100% |
| Now | 42; **32%** | 40; 40% | 87; 87% | 100; 100% |

That shows no gain from the cheaper hit on two cores, and on one machine a cost of counting first. It neither convicts nor clears the rule for the 2%. In that run 0.7.0 also lost 20% on a machine that was not held back, and was fresh for 99.7% of the time.

## What stands in the way

- **The third verdict.** It waits for evidence, and not for the pipeline: results were 0.3 s old. With no delay at all and 200 fresh seeds, that move is called after a median of 2.0 s, but 11.5% of the seeds take over 3 s.
  With `upset_s = 0` they take 0.38 s, so the time goes to ruling out a dip that outlasts the declared 1.2 s. This seed's hit rate is 33, 39, 31 and 33% in the seconds after the move, for a true 30%, which looks like one.
- **Full hits.** Each machine sends 99 to 112 MB/s, which is all that this network carries, and the surge's second copies alone need 410.
- **Starved machines.** A lane cannot pass its 5 GB/s of raw frames to a neighbour.
