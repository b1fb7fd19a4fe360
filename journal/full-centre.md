# Keeping a centre of full size busy

## The problem

In a drill with 25,600 slots and hits of 5 s, indexing fell from 5,200 hits/s to 750 once it reached shed hits. The ledger counted
27,000 hits as outstanding while the brokers held 3,500. The ledgers took the lead from each other 15 times, and slow hits ended as hung.

The drill needs 20 cores, so we first built `benchmarks/centre/centre_load.py`. It runs real ledgers, brokers and workers in virtual time, and holds
each ledger and broker up for the CPU time that its callbacks really took. Release 0.2.2 gave 1,122 tries a second there, with the ledger's core full.
[measurements.md](measurements.md#a-centre-of-full-size) has the figures before and after.

All timings are from a shared machine of 32 AMD EPYC cores at a load average of 25 to 140, with under 1% steal. A fixed Python loop took from
0.07 to 0.21 s of CPU time, so figures of different runs can differ twofold for no other reason.

## Fetching shed hits

The outstanding hits were waiting for their peaks. Each had room kept for it at a broker, while the ledger asked node after node for its batch.

| Design | Result |
|---|---|
| One batch a call, node after node | 344 hits/s at 64 nodes with one silent, in 2,965 calls/s |
| Rounds that all orders share, with one call to each holder | With reads that take 0.5 s, 96.9% of 25,600 slots busy, and 8,400 hits/s fetched for 4,900 sent |
| The pages ahead of backfill are read too | 98.5% busy, and 5,300 fetched for 5,100 sent. At 64 nodes with one silent, 16,900 hits/s in 873 calls/s, limited by the ledger's core |
| The edge node joins its batches into one table | Taking batches apart fell from about a quarter of the ledger's profile to 3%, though by another profiler. The rates of single runs were too noisy to show it |

Holders come from the nodes' own lists of what they hold. The stream number names the writer, but not its partner, nor a node that repair chose.
An order waits 0.4 s at most, so hits with no copy in reach hold no slot. We thought of keeping a stock of fetched hits in the dispatcher, and
did not build it: a hit in stock has its place in the sample, and would widen the intervals while it lay there.

## The ledger's time

A profile showed the cost that we had not expected. Slow hits end scattered over hundreds of slices, and the ledger recounted every slice between
the first and the last that a batch touched in a page. Recounting only the touched ones, and holding such outcomes back for a tenth of their cost, took the
recounts from 6,500 a second to 1,200.

The dispatcher also gives way when the event loop is full. We tried four rules, on backfill at 64 nodes with the core overloaded:

| The pace falls when | Result |
|---|---|
| A round is 40 ms late, to 8,000 hits/s at least | One commit can take that long, so the pace stayed at its floor: 10,600 hits/s with the core 91% busy. The steady sample then took nearly all of it |
| A round is 70 ms late, to the same floor | 13,500 and 14,100 hits/s, but results up to 0.62 s old. With the core slowed by half again, the ledger handed over |
| No round has been within 4 ms of its time for 0.15 s, to 1,000 hits/s at least | 6,500 and 11,600 hits/s, and results up to 0.40 s old. With the core slowed likewise, 0.49 s and no handover. But in the drill at a load average of 90 to 150, the machine woke the ledger later than that, and four slots in five stood empty for half a minute |
| The same, within 15 ms | 18,900 hits/s and 0.37 s. With the core slowed, 12,600, 0.45 s and no handover |

We kept the last, since fresh results come first. It gives up some backfill on a core that is full.

## Handing over

A leader that had just made one long step looked at its age before it had read what had arrived, and stood down at once. Its successor had the most to
do, and was not covered by the 30 s of patience, which only the ledger that stood down had. Now the other ledger must be fresher at three looks running, the
age must pass 0.5 s, and the patience holds for both. A ledger that the machine starves of CPU for longer still hands over, as it should.

"Another user's" came from the same stalls. The dialler had given up and closed its socket, and the kernel names no user for a closed socket.

## Time limits

| Option | Why, or why not |
|---|---|
| A fixed, longer limit | Hits that hang a quick indexer would hold their places for as much longer |
| Stop at 20 s, and try again with a longer limit | The drill's slowest hit costs 142 s, and one of 125 s comes at the end of the surge. Restarts would take it past the drain |
| The limit follows the costs seen, and the last try gets three times as long | Kept. It never goes below `timeout_s`, so it cannot fail a hit that the fixed limit let pass |

Only the last was built. A test of it found that a broker averaged in the guess of 1 s from workers that had timed nothing, and so hedged hits of 30 s that were on time.

## The whole drill

| Run | Load average | Result |
|---|---|---|
| First rule for the pace, no reading ahead | 35 to 104 | Stopped at 110 s for want of disk: the drill stores 29 GB. Slots were full until 90 s. One change of leader |
| First rule | Up to 144 | Failed: fresh 51% of the time, four changes of leader, two hits left. Saving itself took 2.8 s at the 99th percentile |
| Third rule | 64 to 153 | Failed: fresh 62%, 13 hits left, one transition 2 ms too long. No change of leader |
| Last rule | 49 to 119 | Passed: fresh 99.86%, no change of leader, no hit hung. The slowest hit ended within about 20 s of the drain's end |

The load came mostly from other work, so these runs do not rank the rules by themselves.

## What went wrong

The benchmark first showed seven changes of leader in release 0.2.2, and one after the fix. It was charging each process for collecting the garbage of
all the others, since they share a heap. Without that, the release has none there, and only the drill and the tests show the handovers.

An epoch keeps the order of at most 100,000 hits on their way. Slow hits beyond that dropped out of the estimate and were sent again. They now count as
unanswered. Our first version passed and re-took them endlessly when more than that many were really in flight, so the bound now grows with those.

## Left open

A new setting takes back slots for all its hits of the first 6 s. With hits of 30 s that throws away much work: 3,600 tries a second gave 2,000 outcomes around a change.
When a ledger dies, the brokers drop the tries that it asked for. Hits of a millisecond cannot keep 1,000 slots busy: that would be a million hits a second through one ledger.
