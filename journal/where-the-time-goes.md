# Where the time goes in the surge, at full size

## The questions

One machine of 32 cores can hold two edge machines of the surge, and no centre. So these need real machines:

1. With 16 edge machines and 400 workers, how far is each step of the surge from the least time that the hardware could need?
2. Do the machines compute, send, write or wait meanwhile, and why are the last ones last?

The smallest cluster that answers them is the brief's own. We set it up with 16 workers, and add the other 384 only for the runs that need them.

## The job and the machines

The drill is `scenarios/surge.toml`: 2048 x 2048 at 10 kHz for 80 s. Hits are 60% from 20 to 50 s, 30% until 65 s, and 2% otherwise.
The link has a round trip of 40 ms. It carries 9 Gb/s, but 3 Gb/s from 24 to 44 s. One edge machine loses its power at 29 s, and
is started at 44 s. An indexer takes 3 s on average, which the simulator imitates by holding a slot after the real indexer has answered.

There were 436 virtual machines with Zen 5 cores, on shared hosts: 16 edge machines of 8 cores, 400 workers of one core and 64 slots,
12 archive machines, four brokers, three control machines with etcd, and one for the instrument and the viewers.
With all 16 sending at once, one plain TCP stream between edge machines carried 60 to 213 MB/s, and 95 on average. Each disk wrote
1.1 to 2.8 GB/s, and held 8 GB. **That network is far slower than the brief's**, so we ran the job with two sizes of hit:

- **Small hits** have a faint background, and take 102 kB. They just fit the network.
- **Full hits** have the usual background, and take 1.16 MB. They cannot fit.

`benchmarks.system.machine_use` ran on every machine, and `benchmarks.system.time_table` made the figures. Its first lines say
how it estimates when an archive node or a worker has caught up. The drill's own checks do not know of the two faults, which came from outside.

## The first table, at 65842466

Each column of times is one run. Times are seconds from the first frame, and the surge's 175,000 hits had all been captured at 50 s.

| Step | Limit | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| **Small hits:** reduced and saved twice, 16 machines | 50.0 | 50.1 | 63.0 | 66.9 | 3.9 |
| Archived twice, 12 machines | 52 | 57.9 | 69.5 | 77.2 | 7.7 |
| Indexed, 400 machines | 53 | 55.2 | 57.4 | 61.9 | 4.5 |
| **Full hits:** reduced and saved twice; only 22% of the hits ever were | 154 for all | 89.8 | 99.1 | 101.6 | 2.5 |
| Archived; only 20% were | | 76.2 | 91.1 | 91.8 | 0.7 |
| Indexed | 53 | 61.6 | 65.2 | 70.0 | 4.8 |

**How we counted the limits.** Nothing can finish before the last frame is captured.

- Saving small hits needs 37 MB/s of each machine's 95. It needs about 4 of 8 cores, at the 11 ms a hit that we think possible. So the limit is the beam's own 50 s.
- The archive must receive 18 GB twice, on 12 machines at 95 MB/s. That takes 31 s from the start of the surge. The narrow link alone would allow 51 s.
- The 25,600 slots can index 8,700 hits a second, and the surge brings 5,800. So indexing could end one indexer's time after the surge.
- Full hits are 204 GB. Their second copies alone would take the 16 machines 134 s, and the edge's disks hold only a third of them twice.
  In the 80 s that the lanes kept trying, the network could have carried second copies of about 60% of them. It carried a third of that, since the archive's
  pulls share the network, and the disks filled with single copies.

| Single requests, typical and slowest 1%, in s | Before the surge | Small hits | Full hits |
|---|---|---|---|
| Capture to acknowledgement | 0.04 and 0.19 | 0.19 and 8.7 | 2.7 and 53; 16% of the frames got one |
| Age of the current result | 0.36 and 1.0 | 0.46 and 1.1 | 1.15 and 2.0 |
| The three verdicts; the target is 3 | | 2.4, **3.4**, 1.6 | 2.5, **7.7**, 2.3 |
| Fresh, over the whole drill; the target is 99% | | **97.1%** | **40%** |
| The surge's frames with a saved row, on the 15 live lanes; the target is 99.9% | | **99.2%** | **87.0%** |

| Share of the cores' time, from the surge's start to the 90% | Computing | Kernel: network and disk | Waiting for the disk | Taken by the host | Idle | Sent, MB/s |
|---|---|---|---|---|---|---|
| Edge, small hits | 39% | 12% | 1% | 9% | 39% | 67 |
| Edge, full hits | 26% | 14% | 1% | 11% | 47% | 88 |
| Archive, small hits | 17% | 28% | 1% | 16% | 38% | 35, and 69 received |
| Archive, full hits | 18% | 33% | 1% | 15% | 33% | 48, and 94 received |
| Workers, either size | 4% | 1% | 0% | 2% | 94% | 0 |

**What the idle cores waited for.** With small hits, most edge machines waited for the beam. With full hits they waited for the
network, which was at 93% of the plain stream's rate. Workers waited out the imitated indexer. The disks were busy about a tenth of the time.

**Why the last ones were last.**

- Edge, small hits: the hosts took a third of the time of the last and the third from last. The second from last had a slower processor: its lane needed 4.7 cores for
  the work that most did on 2.5 to 3.3. All three still had a fifth of their cores idle, while their lanes' threads waited 1.7 to 2.1 s each second for a core.
  A lane cannot hand raw frames to a neighbour over this network, so only a cheaper hit or better scheduling helps them.
- Archive: the hosts took about half the time of the last two. Their share of the work stayed with them.
- Workers: the last ones differ in nothing that we measured. The indexer's time is drawn with a long tail, which probably explains them.

**The first limit on the verdict is the leading ledger, and not the edge.** Its one loop took 0.83 to 0.93 of a core. By its profile, publishing took 47% of that, judging
being two thirds of publishing, and counting took 29%. With full hits the two ledgers handed the lead to each other three times. We had expected the edge, which had had all our attention.
In a lane, the coder took 40% of the time even for small hits, the search for peaks 25%, and drawing the simulated frames 19%.

No acknowledged frame was lost in any run, and all small hits reached the archive. The run with full hits failed two more checks. Three epochs had not yet listed
their absent frames as missing 60 s after the beam, and two transitions took in 0.17 s of settled frames, where 0.15 are allowed.

Two runs before these had 16 workers of 1,600 slots, and were otherwise the same:

| | Rows saved in the surge | Fresh | Verdicts, s |
|---|---|---|---|
| Small hits | 96.1% | 95.3% | 1.5, 3.2, 1.8 |
| Full hits | 91.4% | 88.9% | 1.8, 3.5, 1.7 |

The 400 workers showed no limit of their own, and each broker took half a core. So later tables use 16 workers, at a third of the cost.

## The second table, at 6ae54173

By now the node moved pixels on threads without the GIL, the coder took a third fewer instructions, the simulator drew hits without
copying their background, judging was cheaper, and a ledger handed over only to one that was twice as fresh. **These machines had Zen 3 cores,
which are slower, so this table does not compare with the first.** To have something to compare with, we also ran 0.6.0 on them. Each row is one run, with 16 workers.

| | Rows saved in the surge | Fresh | Verdicts, s | Acknowledgement in the surge, s | Hits with two copies |
|---|---|---|---|---|---|
| Small hits, 0.6.0 | 71.8% | 63.2% | 1.7, 14.1, 2.0 | 1.55 and 5.1 | All but 9 of those counted |
| Small hits | 97.9% | 96.0% | 2.0, 3.6, 1.5 | 0.25 and 14 | All that were counted |
| Full hits | 79.2% | 29.6% | 2.0, none, 2.1 | 2.6 and 54 | 27% |

| Small hits: half, 90% and the last, in s | Limit | 0.6.0 | Now |
|---|---|---|---|
| Reduced and saved twice | 50.0 | 53.7, 54.8, 55.2, having dropped 28% | 50.2, 58.2, 69.1 |
| Archived twice | 52 | 88.5, 96.4, 97.0 | 60.3, 63.4, 64.1 |
| Indexed | 53 | 73.5, 76.0, 77.7 | 61.0, 61.4, 61.8 |

With small hits, the edge's cores computed for 51% of the time, were in the kernel for 13%, were taken by the hosts for 6%, and were idle for 28%.
The last machine lost 19% of its time to its host. The one before it lost only 4%, and we did not find why it was late.
The simulator's share of a lane had fallen from 19 to 6%, which left 47% for the coder and 31% for the search.

The leading ledger still took 0.9 of a core, but that figure misleads: it commits as often as it can. What matters is the gap between its commits,
which grew from 0.03 s to between 0.10 and 0.25 s in the surge, and made the results stale. The lead no longer changed hands, and every epoch's counts added up.

The second verdict is slow in every run for a reason of its own. All runs have one seed, whose jet is 16% high for the first 3 s after that move.
The drill declares an upset of 1.2 s, so the model must rule out a slower one before it answers.

The run with full hits had hosts that took half of the instrument's machine, and results were already late before the surge. But machines that lost
nothing to their hosts also counted only 82 to 100% of their frames. Their lanes coded pixels that were later dropped, and their nodes wrote first copies that never got a second.

## The third table, at a84f8b64

The nodes now delivered to the ledger half as often, and the ledger counted between two commits for a bounded share of its time. The machines had Zen 5 cores,
as in the first table, but were other machines. Each size of hit was run once, with 16 workers.

| Step | Limit | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| **Small hits:** reduced and saved twice | 50.0 | 50.1 | 53.2 | 67.8 | 14.6 |
| Archived twice | 52 | 55.4 | 75.6 | 78.2 | 2.6 |
| Indexed | 53 | 54.4 | 55.5 | 56.3 | 0.8 |
| **Full hits:** reduced and saved twice; only 23% of the hits ever were | 154 for all | 83.6 | 95.1 | 96.4 | 1.3 |
| Archived; only 20% were | | 73.5 | 78.4 | 78.8 | 0.4 |
| Indexed | 53 | 54.2 | 54.8 | 55.5 | 0.7 |

| Single requests, typical and slowest 1%, in s | Before the surge | Small hits | Full hits |
|---|---|---|---|
| Capture to acknowledgement | 0.05 and 0.14 | 0.13 and 15 | 1.3 and 52; 17% of the frames got one |
| Age of the current result | 0.30 and 0.39 | 0.33 and 0.49 | 0.71 and 1.2 |
| The three verdicts; the target is 3 | | 1.8, **3.4**, 1.5 | 1.9, **3.7**, 1.5 |
| Fresh; the target is 99% | | 100% | **95.4%** |
| The surge's frames with a saved row, on the live lanes; the target is 99.9% | | **97.8%** | **94.8%** |

| Share of the cores' time, up to the 90% | Computing | Kernel | Waiting for the disk | Taken by the host | Idle | Sent, MB/s |
|---|---|---|---|---|---|---|
| Edge, small hits | 35% | 11% | 2% | 11% | 41% | 66 |
| Edge, full hits | 25% | 15% | 1% | 6% | 53% | 99 |
| Archive, small hits | 15% | 25% | 1% | 9% | 50% | 30, and 60 received |
| Archive, full hits | 18% | 33% | 1% | 12% | 35% | 52, and 105 received |
| Workers, either size | 28% | 4% | 0% | 2% | 67% | 0 |

## What stands in the way

- **Small hits: two slow machines.** Thirteen of the 15 live machines saved every frame of the surge, most with half their cores idle or nearly so. The other two lost
  about 40% of their time to their hosts, and saved 77 and 88%. Their work cannot move, since a lane's raw frames are 5 GB/s. Only the detector could deal them fewer frames, and nothing asks it to.
- **The archive's tail.** Its last machine lost 48% of its time to its host. The one before it lost only 2%, and we did not find why it was late. A slow archive node keeps its whole share.
- **Full hits: the network, and how we use it.** The edge sent 99 MB/s a machine, which is all that a plain stream carried. But only 60 of those were second copies, and
  single copies had filled the disks by about 35 s. Five machines also dropped 4 to 38% of their rows, and the host explains only the worst of them. A lane still codes pixels that it
  will have to give up. Deciding that before the coder runs would free nearly half of its time, and is not built.
- **The second verdict** waits for the declared upset to be ruled out, and not for the pipeline: results were 0.33 s old.
