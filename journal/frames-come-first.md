# Frames come before work that can wait

## The problem

In release 0.7.0 a lane lost whole frames while its machine did things that could have waited.

- Workers kept 0.65 of four cores while lanes lost 61 to 80% of their frames ([N3114](bugs/N3114-workers-take-cores-while-lanes-lose-frames.md)).
- On 16 machines with full hits, lanes compressed pixels that no network could carry, and 7.3% of the frames were never counted.
- At three times the capacity, the slowest 1% of the acknowledgements took 5 to 11 s.
- The leading ledger waited for a core for three quarters of the time, so results were stale.

Unless it says otherwise, each figure is one run on Zen 5 cores of a machine that seven other jobs kept busy. The frames that equal drills saved differed twofold there.
**So shares of the cores rank the variants, and rates only roughly.**

## Workers give way

A niceness of 15 leaves 50 threads the weight of two, and no process can raise its priority again without a privilege. So the workers are told.
A lane that is behind, and whose threads wait for a core, *claims* its cores for 0.3 s in a file in memory (`net/core_claims.py`). A worker on those cores then starts one hit a second.

| Ten workers of 20 slots, on the four cores of the case | Their cores; the limit is 0.4 |
|---|---|
| 0.7.0 | 0.66; 0.65 |
| Four hits a second, urgent ones without a limit, and a niceness of 19 | 0.55 |
| The same, but only the first 200 urgent hits | 0.60 |
| One hit a second, and 0.25 s of processor time for urgent ones | 0.45; 0.27 |
| **The same with 0.15 s, at the old niceness** | 0.06; 0.05, on a quieter machine |

We had assumed that urgent hits are few. But an epoch stays urgent until 6 s of its frames are counted, which takes 20 s when most are lost. And a hit that does not index costs twenty times
as much as one that does, so only processor time is a useful bound.

**Giving way has to end.** On one core the demo's lane never caught up, and its first epoch was not final after five minutes. Now a worker takes a turn of 2 s after 20 s ([N3865](bugs/N3865-backfill-took-cores-from-a-lane-after-20-s.md)), and urgent hits keep a steady share ([N3864](bugs/N3864-urgent-hits-starved-behind-a-lane.md)).

| Not built | Why |
|---|---|
| A second pool of threads at `SCHED_IDLE` | One that holds the GIL would stall the worker's loop, and its hit would be called hung |
| A worker that slows down when it waits for a core | At the centre, workers would hold each other back |
| Asking the edge nodes of the machine | Each worker would need a session with each of them |
| An abstract socket that a lane holds while it is behind | A paused lane would hold it for ever, and any user could |

The claim reaches only processes of the lane's own user that share its `/dev/shm`.

## A lane counts first

**This was undone before any release, since [it cost pixels](bugs/N3861-counting-first-cost-pixels.md).** Only the last paragraph still holds.

A lane used to search without compressing only when the pixels were sure to be dropped, and that rule [hardly ever applied](lanes-that-share-their-cores.md).
Now it does so when a block has waited for 0.5 s, its records are late, and its node names a disk or a network. The rows go ahead, and **the block stays raw for the rest of its window.**
It is compressed if the reducer has nothing else to do by then. So nothing has to be forecast: in a long surge no block is searched twice, and a short one costs no pixels.

| | Before | Now |
|---|---|---|
| 16 machines with full hits: counted; fresh. Other changes of this release are in it too | 92.7%; 47% | 100%; 94.5% |
| Virtual time, with disks for a seventh and processors for half: counted, from 3 s on; within 1 s | 69%; 23% | 100%; 100% |
| The same surge of 6 s: frames that kept their pixels | 76% | 65% |
| `lanes_stop_reducing_for_a_slow_disk`: never counted | 2.5%; 0.0% | 0.0% |
| The audit's `slow-disks` and `narrow-network`: the longest wait to be counted, on seven cores | 2.2 to 4.9 s on other machines | 1.13 s; 1.49 s |

**It costs pixels.** A lane that is short of processors, on a narrow network with room on its disk, could have kept first copies of those that it now only searches.
With a threshold of 0.2 s, and other work on its cores, such a drill counted 98% of the frames and kept the pixels of 56% of the hits. So the threshold is 0.5 s, which a hiccup does not reach.

A second search can differ from the first, since a reducer learns. If it misses a hit that was counted, the block is reported lost and not acknowledged.

**Where only processors are short, whole frames are still dropped** ([N615](bugs/N615-the-fault-matrix-failed-on-a-busy-host.md)). If the search is a third of the work, counting everything at 1.2 times the capacity
would keep the pixels of 75% of the hits in place of 83%, and of none at three times. Pixels cannot be replaced, and results stay fresh without those counts. That is arithmetic, not a run.

The lane also left half of its cores to a node that said it lacked processors, as soon as any record waited. A node with a slow disk says that between two late saves.
It now does so only once a record has waited for 0.3 s, and no disk or network was named in the last second.

## Where a narrow network's bytes go

On 16 machines, only 55 of the 90 MB/s that an edge machine sent were second copies. We scaled that run down 16-fold, to four machines with links of 48 Mbit/s and disks of 0.5 GB, and read the kernel's count of each connection.

| Share of the links, in a surge of 4.5 times what they carry | Second copies and rows | The archive | Lanes to other nodes | Ledgers |
|---|---|---|---|---|
| The disks are under half full | 82% | 2% | 0% | 5% |
| They are over half full | 43 to 48% | 18 to 34% | 0 to 7% | 5% |
| They are full | 3 to 10% | 64 to 83% | 0 to 8% | 2 to 5% |

**The rest is the archive, and it is no waste.** Once the disks are full, only the archive makes room, and first copies take that room at once. Each pixel then crosses the network once, which is the least.
The price is that hardly anything is acknowledged, although the archive gets two copies. Acknowledging on the archive's word would change the first promise. Rows are four times as heavy here as at full size.

`narrow_network.py` needs 12 cores and 15 GB, and was not run at full size. At a quarter of its rate and link, with other work on its cores and the threshold of 0.2 s, it missed all six targets:
acknowledged pixels took 74% of the network, the archive 4 to 12% and the ledgers up to 6%. Those last two shares shrink with a wider link.

### A node that comes back to full disks

All of the 5.5% of stale time on 16 machines lay in the 8 s after the machine that had lost its power came back. It alone had room, and two things met.

- Every node sent the second copies of its rows to it, since partners were ranked by their room for pixels. Now rows stay with the usual partner.
- The ledgers had no word from it for 8 s, so none of those rows counted. Its feed read a megabyte of old tables before it sent anything, and a follower hangs up after 2 s. That this read was the delay is inferred, and not traced.
  Now new batches go while the old ones are being read.

We first blamed the queue on that machine's link. A model of 16 machines with one roomy disk counted 99% within 0.33 s either way, and the ledger's alarms then showed the silence.

In that run the archive's own disks were full 5 s after the beam. So 72,000 hits kept one copy, and the ledger calls no later pixels lost while an epoch has such hits. Seven epochs therefore did not become final.

### Repair after a restart

The test that asks for 80% of a full network after a restart failed by a hair, with 171.0 hits a second against 171.4. No change had made it worse: over five seeds, the code from before this work gave 170 to 181, and today's 171 to 181.
Repair of the first copies that the node had kept took half of its link. Resting between chunks changed nothing, since one chunk lasted the whole time. Now those batches go one by one, with rests, while the network is full
and in the first 2 s of a start. That gives 192 to 196. **It costs time for a last copy:** what a node finds alone at its start is copied up to 2 s later, and at half the speed on a full network.

## Waits in an overload

A lane holds 125 blocks of 32 MB. It kept the shallowest of the last 5 s, went back for them now and then, and saved them all when the beam ended. Now it passes over what is older than 1 s,
and frees that first. It holds and saves as many frames as before. This is a model of one lane, at three times its 78 blocks a second. The hit rate is that of the kept frames over the true one, with rich trains.

| Blocks that may be chosen | New ones lead among so many | p99, s | Hit rate | The longest wait at 0.6 of the rate; the limit is 0.1 s |
|---|---|---|---|---|
| All | 64 | 4.4 | 0.988 | Met |
| The last 1.5 s | 64 | 2.1 | 0.958 | |
| The last 1 s | 64 | 1.8 | 0.941 | |
| The same | 1; 8 | 1.8 | 1.000; 0.999 | 0.79; 0.25 |
| **The same** | **16** | 1.7 to 1.8 | 0.996 | 0.07 |

We took the short horizon for the cause of that bias, and nearly gave it up. It was the lead, which the horizon makes almost needless.

Before this change, `pixel_path` on two machines of three cores saved 177 hits/s of 450 offered, against 168 from lanes that wait, with a p99 of 4.8 s. So the rate was never the trouble.
All of that wait was for a reducing thread, and none for the node. The change itself was measured only in the model.

**What is left is the time to empty the lane.** Its 4 GiB take 125 blocks divided by its rate, which is under 2 s only from about 150 hits a second and lane. A sender whose frames cost the lane no memory
still has 5 s of them saved after the beam. Dropping those would meet the target and lose frames, so it was not done. `pixel_path` also gives the waits without them.

## The ledger's loop runs ahead

[Raising its priority](release-0.7.0-at-scale.md) was useless while it judged in its loop. These runs of `ledger_waits_behind_the_lanes` came after judging had left it.

| Four cores, overloaded | The loop waits for a core; the limit is 40% | Stale | The lanes' cores |
|---|---|---|---|
| As it was | 76; 73; 76; 74% | 6; 13; 13; 14% | 1.63; 1.49; 1.63; 1.55 |
| A short slice, which needs no privilege | 76% | 31% | 1.56 |
| Reducers at a niceness of 6; of 12 | 72; 78% | 4; 56% | 1.62; 1.38 |
| The ledger at -8 | 57% | 22% | 1.44 |
| At -15, with its children | 27; 32% | 1; 38% | 1.50; 1.29 |
| **At -15, the loop alone, and the hutch's indexer gives way** | 28; 29% | 0; 0% | 1.43; 1.50 |

We had blamed the lanes. But lowering them did nothing: edge nodes, agents and the store run at -15, and take 1.2 of these cores. It costs the lanes about 0.1 core. Without the privilege, which the service file grants, nothing is gained.
The judging process has since been put ahead too, since it starved behind the loop on a shared core. One run then gave 23%.

## A slow archive node

Every 10 s each archive node notes what the archive lacks. A stream with batches that were lacking twice running is also pulled by a node that has none such, from its newest end
([N2820](bugs/N2820-a-starved-archive-node-keeps-its-share.md)). Taking the stream from its owner was rejected: after an outage all nodes are late, and the first to finish would get everything.

## A seed that failed

Seed 570011 left a late series without an epoch. That needs the stored format to be raised, which waits for every API process's health, and the seeded simulation's stand-in never answered. It does now, and the failing commit then passes.
