# The ledger's processor time at 60% hits

## Problem

With 64 edge nodes, 35 kHz and 60% hits, the ledger screens and sends 21,000 hits a second, and must stay under half a core.

## Where it went

A sampling profile, on a rig whose edge nodes were too busy to send small batches:

| Share | Cost | Change |
|---|---|---|
| 21% | Screening: sorting each hit's radii, then sliding two windows over them. Nearly every branch is a coin toss | Compare all pairs, in vector steps. 2.5 to 1.1 µs at 45 peaks, 87 to 70 µs at 1,000, and the same findings on 422,000 made-up frames. In double precision and without padding it was 1.35 µs, and slower than sorting at 1,000 peaks |
| 9% | Scattering vectors, worked out once to screen and once to send | One kernel, once. We had thought that keeping them would double the cache, but a vector is as large as the peak that it replaces |
| 17% | An object, an array and three dictionary updates for each hit that is sent | An order is one block of vectors, and one entry that its hits share |

That took a quiet 32-core machine from 0.98 to 0.70 cores, less than the profile promised. There the edge nodes keep up, so batches are
of 8 frames, and the cost is for each packet, batch and fold. A stand-in for the edge logs showed those: histograms drawn with two dozen
numpy calls in every fold, folds between two deliveries that had nothing to fold, a turn of the event loop after every packet, and the
set of vouched batches, which was joined to the accepted ones at every commit although it lay within them.

## Measured

`python -m benchmarks.ledger.ledger_load --hits 0.6 --seconds 15`, old and new alternately, on that machine:

| | Ledger, cores | At 10 kHz with 16 edge nodes |
|---|---|---|
| Before | 0.89, 0.83, 0.90 | 0.60, 0.51, 0.53 |
| After | 0.54, 0.54, 0.56 | 0.47, 0.43, 0.45 |

That still misses half a core. The second column shows why: most of what is left is waking up, whatever the rate. So each of 64 nodes now
waits 100 ms between deliveries, up from 60. That has not been timed on the quiet machine, and two runs on a busy one showed no clear gain.

The earlier 0.58 to 0.68 cores for the old code came from a machine whose edge nodes sent larger batches.

## Latency: the ledger was not the cause

We expected checkpoints, collections and closing epochs to stall the event loop. Timing each step at 10 kHz and 60% hits, for a minute on a busy machine:

| Step | Median | Longest |
|---|---|---|
| Fold | 1.8 ms | 18 ms |
| Preparing a commit | 1.8 ms | 11 ms |
| The commit | 2.0 ms | 13 ms |
| Copying pages for a checkpoint | 1.8 ms | 9 ms |

Only full collections stood out, at 17 to 38 ms. They walked what numba had made while loading its kernels, after the process had frozen its
imports. Frozen too, they take 7 to 13 ms, and about 30 ms at the end of a shift. From capture to commit, the 99th percentile with 16 edge nodes is
84 to 88 ms, and was 85 to 99 ms. Most of that is the wait for the next watermark. Committing between watermarks would save up to 25 ms and
double the load on the store and the viewers, so we left it.

## After the new verdicts and the hutch's review

On a shared machine the real edge nodes of this benchmark fell seconds behind, and then send large batches. So `--stand-ins` replaces them with
one process that reports batches of 8 frames on time. With `--seconds 12 --epoch-s 4`, alternately, on five busy cores of an AMD EPYC, while the
host withheld about 0.1% of the time:

| Ledger, cores | 60% hits | 2% hits |
|---|---|---|
| 0.2.2 | 0.64, 0.45, 0.62 | 0.25 |
| Now | 0.62, 0.63, 0.74 | 0.43 |

The cost has risen, and neither release stays under half a core there at 60% hits. In profiles at 60%, judging went from 7% of the ledger's time to 17%:
there are two reviews, and weighing costs more. Epochs of 4 s overstate that, since an epoch is weighed at every commit for its first
2.5 s. Weighing less often was not tried, because it would delay verdicts.

With 8,000 hits pending, another 6 to 9% went to picking rows of a structured array with a boolean index. `compress` does the same nine times as fast.

## Waking less, and reading whole deliveries

On 48 quiet machines the leading ledger took 0.52 cores, and a standby 0.23 even at 2% hits. So most of the cost was for each message and fold.
The benchmark had hidden some of it: its watermark came every 50 ms, where the agent's comes every 25, and it had one broker for eight. It now has both right.

The roofline at 35 kHz and 60% hits is about 0.05 cores. Screening takes 25 ms a second in a warm loop and the vectors 6, both measured. Receiving 26 MB a second,
sending 11 and 640 system calls are estimated at 15. A profile at 0.40 cores gave 83 ms to judging, 91 to receiving and parsing, 109 to the fold and 63 to the dispatcher.

| Change | Gain by itself |
|---|---|
| All edge nodes deliver at the same ticks of the wall clock, and a watermark that can bring no news gets no commit | Not timed apart. In one profile of each, the ticks took the review's update from 22 to 15 ms a second and the plots from 15 to 7, though the machine had become slower. Latency did not change, since a batch had waited for the later of its two holders |
| One loop reads the headers, with no `Header` or `Batch` objects, and the collector runs less often | Following from 72 to 51 ms a second, one profile each |
| The batches of a delivery are joined as they are read | 0.45 to 0.42 cores, and 0.38 to 0.36 |
| The scheduler remembers its first waiting slice, and takes whole slices without its heap | Choosing from 16 to 11 ms a second. Before, each round also searched the whole epoch once for each broker |
| glibc keeps freed memory | Page faults from 10,000 a second, once deliveries came together, to 2,200 |
| Scattering vectors straight from the peaks, in one kernel | **Slower** on one panel, 7.6 ms a second against 6.0. Dropped |
| A worker repeats an unchanged credit every 0.5 s, not 0.1 | A fifth of the messages when idle. With 125 busy workers a broker went from 0.36, 0.38, 0.34 and 0.41 cores to 0.36, 0.31, 0.31 and 0.27 |
| Where no verdict waits, a worker gets up to 10 ms of hits in one packet | That broker from 0.31 and 0.27 cores to 0.27 and 0.25. A third of the benchmark's hits are urgent |

Old and new ran side by side on the same three cores of a Zen 5, at a load average of 32 and with no steal to speak of: 0.57, 0.63 and 0.66 cores became 0.42, 0.46 and 0.44. That
includes the cheaper weighing. With the joined deliveries too, 0.59, 0.65 and 0.60 became 0.40, 0.43 and 0.40, and at 2% hits 0.44 became 0.25. The same old code took 0.39 on a calmer machine, so only runs side by side compare.

Two mistakes. Skipping commits on small clusters too slowed the first results after a lost store, so it applies only where nodes pause for over 60 ms. And for some minutes only the
benchmark's stand-ins used the shared ticks; a test with real edge nodes showed it.

The ledger is still seven times its roofline, and its work is not divided. What is left is spread thinly over interpreted code. The next step would be to have a batch's second holder send only its id.
Backfill at 64 nodes went only from 28,700 hits a second to 29,600 and 29,900, so the earlier 18,900 was mostly a slower machine.
It also fetches 1.6 hits for each that it sends when the core is full, and we have not found why.
