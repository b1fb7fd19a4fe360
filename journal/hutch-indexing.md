# A yield verdict without the link

## The problem

Yield needs outcomes, and every outcome came from the compute centre. With the link down there was no verdict on yield at
all. With the centre overloaded fivefold, a twofold change took 1.03 s at the median and 2.18 s at p99, against a target of
1.5 s, although the built-in indexer needs about a millisecond a hit.

## What the hutch's outcomes are

| Design | Verdict |
|---|---|
| A broker and workers at the hutch, whose outcomes are ordinary records | Not built. It is the least code, but one sample would hold two indexers' answers. A plug-in that indexes 90% where the built-in one indexes 60% would turn every loss of the link into a change of yield. Hits in flight when the link fails would also hold up the front of the sample until the session timed out, after 1.5 s. And a cluster file of 0.2.2 names no such nodes |
| Records with the indexer's name, and a second outcome in every entry | Not built. It makes the hutch's verdict a function of the logs, but changes the stored format, the audit and the export, and puts two syncs on the path, for data that takes seconds to recompute |
| A second review in each ledger, whose outcomes are no records | Chosen. No comparison can mix indexers, because no review holds two. Coverage, shed hits and backfill are untouched, so drills still load the centre in full. The sample is the first hits of each slice in hash order, so a standby has the same one without being told anything |

The price is that every ledger indexes, and that each keeps a second set of tallies for the two newest settings.

## Where the indexer runs

Both were built: `python -m journal.experiments.hutch_designs`. An event loop does about 4 ms of work every 25 ms, while hits of 45
peaks are indexed for half of the time. The figures are how long after it was due that work ended. One run of 10 s each, on three cores of a busy
AMD EPYC machine.

| | Kernels compiled: p99, worst | First start: p99, worst | Hits a second |
|---|---|---|---|
| No indexing | 7, 7 ms | 7, 8 ms | |
| On a thread | 7, 136 ms | 322, 490 ms | 587 |
| In a child process | 7, 13 ms | 8, 13 ms | 410 |

The thread indexes more, but stalls the ledger whenever numba loads or compiles. All ledgers also index the same hits, so a hit
that crashed the indexer would end them all at once, and again after each restart. The child won. It is the plug-in host that workers
already use.

With `benchmarks/ledger/ledger_load.py` at 10 kHz and 60% hits, one run each, the ledger's own process took 0.47 cores with the sample and
0.45 without. From capture to a committed result took 140 ms at p99, against 129 ms.

## Which verdict is shown

Showing whichever review has decided, or has the narrower interval, would pick the luckier of two tests, and would never
let a plug-in with a low indexing rate take over. So the choice counts answers: the centre leads once it has tallied 90% of the hutch's
count, slice by slice, in the 5 s on either side of the move. It goes by tallied answers and not by all that have come back, because a slow
centre returns its quickest hits first. These alternatives were reasoned about, not measured. Neither were other sample sizes than 20 and 5 hits a slice.

## Results

`python -m benchmarks.verdicts link-speed link-trust --changes 168 --seed 2`: 10 kHz, 10% over 0.5 s, 2% to 60% hits. The hutch is
charged 1.5 ms for a success and 4 ms for a failure, which allows about 200 hits a second. With 168 changes, p99 is the second worst.

| Centre | Twofold change in yield: median, p99 |
|---|---|
| Link down throughout | 0.78, 1.13 s |
| Link fails between 0.4 s before the setting settles and 0.2 s after | 0.78, 1.38 s |
| Link fails 0.1 to 1.2 s after | 0.78, 1.33 s |
| Link fails with slow hits in flight | 0.78, 1.43 s |
| Overloaded fivefold | 0.78, 1.23 s |
| The same, with `--centre-only` | 1.03, 2.18 s |

Of 168 moves without effect, one got a false verdict with the link down, and none with the centre overloaded.

Two harder rows missed 1.5 s with the link down (84 changes, seed 1, so p99 is the worst). A change of the indexing rate alone took 1.13 s at p95
and 1.93 s at worst. Twice the hits with half the yield took 1.33 and 3.63 s. The indexing rate itself was called within 0.88 s in all of
them, so the wait seems to be for the jet and not for the sample.

On real processes, four changes with the link down were each called in about 0.8 s.

## What went wrong

- Outcomes that were noted but not yet tallied marked the sample as waiting for the disk, and the review does not weigh such a
  sample. While the indexer was never idle, the evidence stood still: with the link down, up to 6 of 84 changes in a row of the benchmark were never called.
- On an overloaded machine, a verdict rested on 3 hits at the hutch while the centre had answered 492. A hutch sample of
  under 100 hits now gives way to a centre that has twice as many.

## When each indexer's verdict is shown

Moved from the manual, as it stood before release 0.5.0.

The centre's verdict replaces the hutch's once the centre has answered 90% as many hits as the hutch in the slices of the
5 s on either side of the move. With a healthy link and the built-in indexer, that takes about a second. If it then falls
below 75%, as when the link fails just after a move, the hutch's verdict returns. The centre's is also shown where the
hutch has under 100 hits and the centre twice as many, and where the built-in indexer finds no lattice in either epoch but the centre's does. A call may change
when the centre takes over, if its indexer disagrees.

`compare` follows the same rule. The best setting is chosen by the centre's figures, unless the hutch prefers a setting for which the centre has none.
The hutch measures resolution as for a plug-in, so its figure can differ a little from the centre's.

### The sample and its cost

The sample is the first 20 hits of each 50 ms slice, in the order of sampling, for the first 2 s of a setting, and the first 5
from then on: 400 hits a second, and then 100. Frames of salt or ice take some of those places. They are indexed one at a time in a child process of low priority, for at most
half of the time. Only while a verdict waits for it, in the first 2 s of a setting, may it take a whole core. If hits cost too much for that, each slice gets fewer. A hit that
kills the child, or takes over 2 s, stays unanswered, and widens the limits. If the child cannot start, the ledger raises the alarm `hutch`.
Its gauges are `hutch_hits_total` and `hutch_hit_cost_s`.

The hutch's outcomes are not stored as records. They add nothing to `remote.coverage` or `hits_refined`, and their hits are
still sent to the centre, or listed as shed and backfilled. A standby ledger indexes the same sample, so it takes over with its
own, and a ledger that restarts has it in its checkpoint.
