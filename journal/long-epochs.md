# One setting, kept for hours

## Problem

The centre's and the hutch's reviews together kept 1.4 kB for every 50 ms slice of an open epoch. Each weighing read all of it, and each
checkpoint copied it, on the event loop. After five hours, commits were up to 1.7 s apart, which is stale, and longer than the lease.

## Options

Only the last was built.

| Option | Judgement |
|---|---|
| Weigh and copy in a thread | Memory still grows by 100 MB an hour, and results would depend on timing |
| Add up old slices into coarser ones | Exact means. But the filters assume slices of one length, the counts by stratum overflow, and backfill must correct a sum whose parts are gone |
| Weigh chapters of five minutes, and combine them | Medians and wander do not combine simply |
| Keep the ends and a thinned middle, and weigh them as one | The ends would count far too much in the mean |
| **Weigh the two ends for verdicts, and an even sample of seconds for the means** | Chosen. The statistics are unchanged, and each limit is that of the data it rests on |

Whole seconds are kept or dropped, because every second or fourth slice would always meet the same phase of a pulse train.
Which are kept depends only on the epoch's length, so all ledgers agree.

The price: after 20 minutes an epoch's own intervals stop narrowing, and its hit rate is no longer exactly its hits over its frames.

## Measured

`python -m benchmarks.ledger.ledger_shift --rate 400 --hits 0.2 --rows 17280000 --epochs 2`: twelve hours in one epoch, at about 150 times real
speed. One run each, on three busy cores of an AMD EPYC. The first was stopped after seven tenths.

| | MB at each tenth | Longest time between commits in each, s |
|---|---|---|
| Before | 601, 761, 865, 1,052, 1,176, 1,289, 1,406 | 0.64, 0.51, 1.13, 1.70, 1.40, 1.89, 2.09 |
| After | 481, 527, 539, 590, 592, 622, 650, 664, 672, 661 | 0.53, 0.20, 0.35, 0.38, 0.44, 0.45, 0.35, 0.36, 0.62, 0.43 |

It is not flat yet. The book's own summaries, 68 bytes a slice, and their copy for each checkpoint still grow with the epoch.

We also read the agent, the store and the API for work that grows with an epoch, and found none that is periodic. An epoch's clock times are capped, and
the timeline reads only its last pages. The store and each API process keep every published window. That was not measured.

## Checkpoints by chunk

At the end of twelve hours the book's summaries took 66 MB, and each checkpoint copied them twice. The two samples kept 28 MB of keys for slices that have no tally. And freed memory was given back only when an epoch ended.

Summaries are now also kept compressed, in chunks of 2,000 slices, and a checkpoint renews only the chunks that changed: 0.4 ms for an unchanged book of twelve hours. Keys are kept only for slices with a tally, and the heap is trimmed every 10 s.
These were not measured apart.

| The same command, one run each | MB at each tenth | Peak |
|---|---|---|
| Before | 479, 532, 571, 616, 685, 643, 669, 734, 708, 675 | 855 |
| After | 458, 498, 527, 559, 528, 571, 533, 607, 575, 601 | 622 |

The first run had a walk of the ledger's objects in its process. A second run after the change, with that walk, ended at 544 MB with a peak of 650.
It is still not flat, since every reader takes an epoch's summaries as one array. Restarts took 1.9 to 2.2 s before and 3.5 to 4.3 s after. Unpacking the chunks takes 0.2 s of that, and
queries were twice as slow in that run too, so the machine is the likely cause. We did not time them side by side.
