# Every fault on every role, one after another

## Problem

There are 99 pairs of fault and role. A drill for each would spend most of its time starting processes, and every one
would begin with a healthy, empty cluster, which is the easiest case.

## Decision

`benchmarks/faults/fault_matrix.py` runs one drill for each role. Its faults last 3 s and start 9 s apart, and a setting is changed
half a second into each. The choice was made to save time. It turned out to matter more that a fault meets whatever the one
before has left behind: three of the findings below need two faults.

When a later fault arrived before the recovery from an earlier one, the gap was kept and the recovery was made quicker.

## What the first run found

3,000 frames a second of 256 x 256, 60% hits, each role on its own machine of 8 cores, with both stores. The etcd finding
came from a run at 1,000 frames a second.

| Finding | Cause | Change |
|---|---|---|
| 24 and 31 acknowledged hits with no copy left | Bits flipped on one archive node were still unnoticed 45 s later, when the other was wiped. The edge had trimmed its own | The scrub is far faster, and the edge keeps archived pixels while it has room |
| Viewers held as fresh a result 3.1 s old | A commit that waited in a paused store was delivered afterwards with its old age | The ledger settles a commit of unknown fate before it computes the next |
| 9 s stale after a disk error on the etcd leader | The member harmed 9 s earlier had not got its vote back | A member votes again sooner, and is never stopped while its vote is needed |
| 2.9 s stale after wiping the active ledger | The standby, rolled back 9 s earlier, was not yet ready | |
| Stale for as long as the active ledger was slowed | It kept its lease, though its standby was healthy | A ledger that lags hands over |
| Stale for as long as one API process was cut off | It kept its streams alive, so viewers never tried the other | It ends its streams |
| One hit too few in about one epoch in five, in nearly every drill | The screen for ice took a weak, clean pattern for rings | The screen asks for more evidence |

The last had nothing to do with faults. The short drills had too few hits to show it.

Running three-failures on a busy machine found two more. Once the edge had fallen behind, lanes served their oldest frames
first, so viewers stayed 5 s stale for two minutes after the surge had passed; lanes now send fresh frames first. And
the agent closed an epoch before it committed the command, so a slow edge put up to 0.4 s of settled frames into the
transition; it now closes the epoch just before the move.

## The second run, and full rate

With those changes, a second run at 3,000 frames a second lost nothing and never showed an old result as fresh. Its archive
drill with etcd did not start, because a port was taken. Three misses were left: the screen still dropped a hit now and then, a
slowed ledger cost 2.1 to 2.2 s, and a slow disk under the etcd leader cost 5.6 s.

The edge role was then run at 10,000 frames a second, twice, on one machine of 32 cores.

| Conditions | Result |
|---|---|
| 14 cores, with other work on the rest | Saturated from the first fault on: 19% of the frames aged out, and viewers were mostly stale. A rollback, and a wipe of the partner 10 s later, lost 353 acknowledged frames, which were reported. Repair had managed 5 batches a second against the live frames |
| The whole machine | No acknowledged frame was lost. Ten of the 15 faults cost no stale moment, and the partitions and the slow processor 0.04 to 0.6 s. After the wipe, repair took 24 s, viewers were stale for 5.2 s, and 13,929 frames aged out |

An edge process then levelled off near 3,300 frames a second at 60% hits ([frame-loops.md](frame-loops.md) has the cause). Four of them carry the detector, and three barely do, so
there is no room for a repair as well. Which of the two should give way is a real trade: the first run lost old frames to a
second fault, and the second lost new ones.

Five faults each on the ledger and on etcd were run once at full rate, on 14 cores beside another drill, with 30 s to drain.
Losing the active ledger cost at most 0.7 s. Three of the five on the etcd leader cost under 0.6 s. The kill cost 4.9 s, while the
edge itself was 3.5 s behind, and the pause that followed cost 3.9 s, since the killed member was not back yet. Neither drill
finished its backfill in that time. The other roles have not been run at full rate.

"Fresh again" alone misled once. An API process that comes back from a partition cannot bound the age of its first result, and
shows it as stale for one beat. That read as 3.1 s. The table now also gives the time spent stale.

## Later runs

| Run | Result |
|---|---|
| 3 kHz, both stores, one machine for each role | No breach in 198 faults. One row read 5.5 s, of which 0.05 s was stale: the next fault's copy of the disk paused the new etcd leader |
| 10 kHz on a quiet machine of 32 cores, before TCP pacing was switched off | That machine could not carry the load even without a fault (fresh 65% of the time). The edge, ledger, store and archive drills saved 76 to 88% of the frames. A wiped ledger cost 17.7 s, since its standby had just been rolled back. The archive drill lost 403 acknowledged frames ([repair-and-trimming.md](repair-and-trimming.md)). The link drill passed |
| 3 kHz again, on other machines, after each watermark came to be synced | Up to 4.7 s stale, unfinished backfill in seven of 18 drills, and 16 acknowledged frames lost in one archive drill. Five faults each on edge and ledger did not repeat this on idle cores. The machines and the new sync are both suspects |
| 10 kHz, the archive only, with the faster scrub | Every check passed |
| 10 kHz, every role, twice, on Zen 5 cores, after [slow-starts.md](slow-starts.md), [parity.md](parity.md) and [frame-loops.md](frame-loops.md) | No breach and no missing frame in 198 faults. The 4.7 s had most likely been processes that were slow to start. An earlier edge drill, on a machine short of CPU, went stale on three rows |

## The matrix measures the machine too

For 0.2.1 it was first run on 16 cores while simulation seeds filled the rest, to save time. That was a mistake: edge faults left viewers stale for up to 7 s, and
frames aged out. Alone on 22 cores, with the same seed, no frame was missing, but two rows were stale for a moment and backfill did not end in time.

| Edge rows, one after the other | Oldest result, 0.2.0 | 0.2.1 |
|---|---|---|
| All 15 | 1.48 s; two rows stale, backfill unfinished | 1.07 s; the same |
| Four, in a shorter drill | 0.44 s; all targets met | 0.41 s; the same |

0.2.0's code had once held every edge row under 0.4 s, so the likely cause is a slower host, and not the change. It is not proved. The worse rows came late in the long drills.

## The host's speed, measured

The same seed and code (0.2.1) then passed all 15 edge rows on 32 idle cores, with no result older than 0.34 s. An hour later, with 0.2.2 and a few cores
of other work, the edge rows failed again, and worse: `disk_error` left viewers stale for 5.4 s, and 5,426 frames aged out. Backfill was unfinished in all three drills of that run.

This time we measured the machine. With nothing else running on it, one fixed Python loop took 0.27 s on a few cores and 0.51 to 0.58 s on most. So the host's other
guests were taking about half of each core. The drill kept 21 cores busy in place of 17, and the busiest edge processes were at the limit of their GIL before any fault.

In the collapse, one node held 259 MB of reduced but unsaved frames and missed its health checks, and it drained in a second once it had caught up. That looked like reducing threads
starving the event loop that saves. So we tried holding them back, in a 28 s drill on 20 of the slow cores (all edge nodes paused for 1.5 s, then a disk error, then a kill; one run each):

| Reducing threads may run ahead by | Most unsaved | Mean time to acknowledgement | Fresh | Missing |
|---|---|---|---|---|
| 256 blocks a connection, as released (two runs) | 129, 109 MB | 0.46, 0.49 s | 88% in the second | 0 |
| One block | 34 MB | 1.07 s | 88% | 3,133 |
| One block, and 16 MiB for the node | 20 MB | 0.76 s | 90% | 0 |

The guess was wrong, or at least the cure was: the queue only moved into the lanes, and under 1% of the frames were saved twice in any variant. The nodes were simply short of CPU.
Nothing was changed. Four edge processes have room for the loss of one at 10 kHz and 60% hits only on cores of full speed.

## Short of processor time, with release 0.2.2 and now

This is how 0.2.2 did.

**This load needs cores of full speed**, about 17 of them. The edge column held once more on 32 cores, with no result older than 0.34 s, and the store column
on 30, stale for 0.11 s at most. The matrix failed in three
runs with less CPU to spare:

| Machine | Edge faults | Other roles |
|---|---|---|
| 22 cores | Two rows stale for 0.02 s or less; no frame missing | Not run |
| 32 cores that a busy host had slowed to half speed | Never stale after `kill`, `restart`, `pause`, `power_loss` or `wipe`. Three rows stale for under 0.7 s. `disk_error` stale for 5.4 s, and 5,426 frames aged out unacknowledged | Fresh again within 1.33 s of each ledger fault, and 0.84 s of each store fault; no frame missing |
| 16 cores, with the other 16 busy | Stale for up to 7 s; 38,000 frames aged out unacknowledged | Not run |

In the first two, no acknowledged frame was lost or miscounted, but backfill had not ended a minute after the last frame. The third's checks were not kept.

With lanes that reduce their own frames, all nine columns ran on 16 Zen 5 cores and lost no frame. Half the rate on 8 cores should have been the same load, and was not:
six columns failed. The hosts were busy, and the thirty or so processes have costs that do not fall with the rate. We did not measure which mattered more.

## Faults of the store in a drill

Moved from the manual, as it stood before release 0.5.0.

SQLite and etcd open their own files. On a store node, `power_loss` therefore drops no writes, `disk_full` and
`disk_error` are a limit on file size, `disk_slow` stalls the process, and `partition` also freezes its etcd. Real
power loss and partitions of the store need several machines.
