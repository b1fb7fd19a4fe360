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

`python benchmarks/ledger_shift.py --rate 400 --hits 0.2 --rows 17280000 --epochs 2`: twelve hours in one epoch, at about 150 times real
speed. One run each, on three busy cores of an AMD EPYC. The first was stopped after seven tenths.

| | MB at each tenth | Longest time between commits in each, s |
|---|---|---|
| Before | 601, 761, 865, 1,052, 1,176, 1,289, 1,406 | 0.64, 0.51, 1.13, 1.70, 1.40, 1.89, 2.09 |
| After | 481, 527, 539, 590, 592, 622, 650, 664, 672, 661 | 0.53, 0.20, 0.35, 0.38, 0.44, 0.45, 0.35, 0.36, 0.62, 0.43 |

It is not flat yet. The book's own summaries, 68 bytes a slice, and their copy for each checkpoint still grow with the epoch.

We also read the agent, the store and the API for work that grows with an epoch, and found none that is periodic. An epoch's clock times are capped, and
the timeline reads only its last pages. The store and each API process keep every published window. That was not measured.
