# A brief fold: the rest of the leading ledger's loop

Judging [has left the loop](../docs/reference/architecture.md#judging-beside-the-commits). This is about all that stayed: folding, giving out hits, the hutch's sample, checkpoints and garbage.
The targets were 99% fresh at half of one core, and no step over 10 ms of processor time. **The first is met, and the second is missed at 6,000 hits a second.**

All figures are from a Zen 5 machine on which seven other jobs ran, at a load average of 40 to 60. Interpreted code was slow there: adding two arrays of one number took 0.56 µs.
So only runs that were made in turn compare, and most rows are single runs.

## The benchmark

`python -m benchmarks.ledger.freshness` has a real ledger, store, API and client, at 10 kHz with 60% hits, 16 edge nodes and 400 workers of 64 slots. The ledger and its children share one core, and are stopped for half of every 20 ms.

| Half a core | Fresh, resting | Fresh, a move every 2 s | p99 of the age, stated and true | Verdicts before the next move | Longest step |
|---|---|---|---|---|---|
| 0.7.0, three runs | 100% | 56, 55 and 97% | 2.6 and 1.2 s; 1.7 and 0.7; 1.0 and 0.5 | 1, 2 and 6 of 10 | 128, 144 and 90 ms |
| 58371d50, the start of this work, two runs | 100% | 96 and 94% | 1.1 and 0.5 s in both | 2 and 1 | 86 and 94 ms |
| With judging apart, the tighter age and this work, three runs | 100% | 100% | 0.49 and 0.40 s; twice 0.32 and 0.26 | 8, 6 and 4 | 18, 14 and 17 ms |

The two older builds differ by less than the machine's load does from one minute to the next. In the last two of the new runs, the judging process still had a lower priority than the loop.
After that was mended, and with the last row of the next table, two shorter runs had a median verdict after 0.76 and 0.73 s, and a longest step of 12 ms.

The first run of each older build had stand-in brokers that answered every 10 ms. The others use the real `Intake` of the build under test.

## Where the time went

With a whole core, the loop was busy for 750 ms a second: 290 in composing and judging, 157 in folds, 65 in giving out hits and taking answers, 28 in the logs, and over 100 in sockets and waking up.
No line of the fold had over a tenth of it. A fold cost 3.4 ms even at 2% hits, spread over small numpy calls.

The roofline for 6,000 hits a second is about 25 ms a second here: 13 to screen them, 5 for their vectors, and the rest for one pass over each slice. Everything else is paid for each fold, page or packet.

## Each change by itself

A replay of 16 s of records through `LedgerState.fold`, old and new side by side, in ms of processor time:

| Records | Before: a second, and p99 of a fold | After the first two rows below, and the limit on pages |
|---|---|---|
| 60% hits, outcomes 8 times a second | 198 and 14.6 | 154 and 7.0 |
| 60% hits, outcomes 40 times a second, before the tallies' kernels | 407 and 15.4 | 375 and 7.3 |
| 2% hits, likewise | 159 and 6.0 | 134 and 4.8 |

The switches were undone one at a time in the benchmark, with a whole core, 4 s of rest and 6 moves. With none undone, the loop took 0.68 cores, and 14 steps took over 10 ms, the longest 12.
Differences of 0.03 cores are within the noise.

| Change | Its gain by itself |
|---|---|
| Rows of several deliveries that meet in a page are joined. Marks, summaries and the search for a second crystal form are kernels | `EpochJoin.fold` from 135 to 97 ms a second in the replay. These were not timed apart |
| A slice's tally takes one kernel call in place of three | `Judge.note` from 57 to 49 ms a second |
| A fold writes three pages besides those of the newest frames, a commit's fold one, and many new frames get a step of their own | Undone: 100 steps over 10 ms, the longest 28. It saves no time, and costs about 0.02 cores |
| An urgent outcome waits for its save for 5% of what its hit cost | Undone: 0.71 cores. In the replay, 8 lots a second in place of 40 halve the fold's cost |
| A broker gathers slow hits' answers for up to 50 ms, not 13 | Undone: 0.70 cores |
| The dispatcher looks every 20 ms, not 10 | None that could be measured |
| Eight edge nodes deliver every 25 ms, not 8 | Not timed. It is 320 deliveries a second in place of 1,000 |
| A checkpoint copies a page at its next use, and folds no older page | Its step from 36 to 16 ms |
| The collector runs after 700 objects, not 20,000, and orders that await outcomes are joined | With the old threshold, the longest collection took 16 ms in place of 5. Before the orders were joined, one walked 73,000 objects and the longest took 47 ms |
| The hutch's indexer gets a round of hits in one request | An epoch of 1.8 s has a sample of 490 hits in place of 157, and its verdict after 0.28 s in place of 0.51 |
| Such a round has at least 8 hits | At half a core: 104 hits in place of 44, and 0.75 s in place of 0.93. Two runs each |

On 1,650 random folds and 400 histograms, the new kernels gave the same marks, summaries, notes and shares as the old code.

## What failed, and wrong guesses

- **We expected the hutch's sample to be costly. It was starved.** Each hit waited for a turn of the loop, so at half a core most verdicts did not come at all. A round's size followed from its measured time, which was mostly that wait.
- **We first meant to hold outcomes back inside the ledger.** But several rules rest on "what is taken is in the next fold", and a commit could then never say that it shows all. Holding them before their save keeps those rules, and spares the standby too.
- **The limit on pages made scattered outcomes no cheaper,** since each fold touches the same pages again. It pays only with the fewer saves.
- **The limit at first slowed a backlog of old epochs fivefold,** from 213 pages a second to 39. The next fold came before the backlog's third of the time was due, took nothing, and so ended the series.
  No test showed it, since a fold takes no virtual time. The pause now lasts until that turn, which gives 152 and 179 pages a second. That loss of a fifth remains.
- **Thresholds of 2000, 2 and 100 still gave collections of 17 ms.** The collector counts allocations less frees, so a young generation holds several times its threshold.
- **Folding between commits every 100 ms in place of 50** changed nothing at half a core, so the rule that stretched that period is gone.
- **Plots and warnings stayed on the path to a commit.** They take about 15 and 5 ms a second. Putting them off would need state that checkpoints and final results must then flush.

## What stands in the way

**The longest step is 12 to 18 ms** at 6,000 hits a second, and 6 to 7 ms at 2% hits. Timing the parts of each long step showed three kinds:

| Step | Its parts, in ms | What would shorten it |
|---|---|---|
| A checkpoint, every 5 s | 6 to 8 to pack the evidence of a dozen epochs, and 4 for entries and columns | Packing the epochs in steps beforehand |
| A commit while six epochs change | 5 to 7 to compose, and 4 to fold | Showing closed epochs less often. Then few commits would show all that is counted, which the copy of the results waits for |
| A fold of new frames | 10 to 14 for about 100 ms of them, when a late timer has let them gather | A limit on rows. Each further fold costs about 2 ms, just when the ledger is shortest of time |

A full collection still walks the whole heap in one step. It now comes after a thousand of the middle generation, and none fell within a run.

**At 2% hits the ledger is hardly cheaper.** With a whole core it took 0.37 cores and 0.08 in its child, where 0.7.0 took 0.43. A profile has 45 ms a second in folds, 16 in composing, 18 in asking the judge and 19 in the dispatcher.
The rest is sockets and waking up. All of it follows from 38 commits a second, and not from the frames. Committing at every other watermark should save about a tenth of a core, and would add 12 ms to the mean age. It was not tried.
