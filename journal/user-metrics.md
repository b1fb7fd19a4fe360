# A metric of one's own

A scientist wants the mean of their own function for each epoch. That function may be slow, may fail, and may be edited during the shift.
None of that may reach the saving of frames or a verdict. [The manual](../docs/how-to/user-metrics.md) has the rules.

## Where it runs

Only the last of these was built. The others were ruled out by argument.

| Place | For | Against |
|---|---|---|
| The lane | It sees the pixels of every frame | That is the sender's process and the frame path. A value would need a place in the row, and an edit could not reach earlier epochs |
| The ledger | It has the join and the failover | Every ledger would run it, and its sums would enter the checkpoint and each commit |
| The workers | They have cores | They get only the peaks of hits, and the link may be down |
| Each API process | No new node | Each would draw another sample, so viewers would step back between them |
| **A role of its own** | It only reads, with the calls that an export uses. A cluster without it is unchanged | One more table in the cluster file, no standby, and pixels only of stored frames |

The node reads one second of frames at a time, keeps the record of each frame that the ledger would keep, and screens it with the ledger's code.
One number for each epoch says how far it has got. That is saved with the sums before they are shown, so a restart neither repeats nor
lowers anything. Memory holds four seconds of records and one set of sums for each epoch and tag.

The child process is that of the indexer plug-ins, now in `refine/child.py`. `net/background.py` was no fit: it unpickles what its child
writes, and does not end the processes that the child started.

## Sampling

Trying frames in a random order until time is up favours slow frames, because the call that overruns is more often a slow one. Leaving that
call out, unless it was the first, removes the bias: the others could have come in any order. A test has 30% of the frames slow, and gets 0.30.
A failure that is left out in this way is still counted and named, with no weight.

Pooling all values would favour the seconds in which the function is quick, so each is weighted by the frames that it stands for. The share
of failures is weighted too. In a test whose function is slow and fails for half of the time, under 5% of the calls fail, and the share is 50%.
The price is uneven weights: `values` can overstate how precise a thinly sampled mean is.

At first a wait for resent frames counted as slowness, so a quick function skipped seconds after every late frame. A short last second
also stood for whole ones, which gave 500 frames for 820. Now only reading and calling count, and that last second stands alone.

## No interval

The model of the jet's wander in `verdicts/` is made for rates. An arbitrary function has its own drift, so any interval that we could give without
studying it would be too narrow. The spread of single frames is given, and named as such.

## What it costs the rest

The demo's beamline ran with and without three metrics, alternately, three times each: the two of the example, and one that spins for ever.
The machine was a shared Zen 5 with a load of 50 to 90, and steal was not recorded. Each run gave one time from a command to its verdict. No frame was lost in any.

| 2 kHz, everything on three cores | Median age of results, s | 99th percentile, s | To the verdict, s |
|---|---|---|---|
| No metrics (nine runs) | 0.132 to 0.141 | 0.18 to 0.22 | 0.71 to 0.87 |
| Niceness 15 | 0.174 to 0.192 | 0.35 to 0.40 | 0.80 to 1.12 |
| And no session of its own, and `SCHED_BATCH` | 0.147 to 0.161 | 0.27 to 0.28 | 0.92 to 0.93 |
| And `SCHED_IDLE` for the functions, as now | 0.146 to 0.151 | 0.23 to 0.29 | 0.85 to 0.98 |

| 1 kHz on two cores, the metrics on a third | Median age of results, s | 99th percentile, s | To the verdict, s |
|---|---|---|---|
| No metrics | 0.158 to 0.165 | 0.24 to 0.27 | 1.07 to 1.22 |
| With them | 0.154 to 0.179 | 0.28 to 0.32 | 1.01 to 1.24 |

Niceness alone was a wrong guess. The child called `setsid`, and Linux's autogroups give each session an equal share whatever its niceness.
The indexer plug-ins still do that.

So with a spare core the time to verdict is the same within the noise, and without one it is about 0.15 s longer. Each edge node used up to five
more points of a core. It reads a whole batch to give one frame's pixels, which is the likely cause of the longer tail; that was not measured apart.
Neither the highest frame rate nor frames of megapixels were measured with a metric.

## Sampling and its noise

Moved from the manual, as it stood before release 0.5.0.

Go back to the old setting and look again before you trust a small difference. Tags that alternate quickly share the same jet,
but a sampled mean is still noisy: from 200 of 1,200 hits, `bright_pixels` differed by 30% between two tags that were alike.

A function has 0.6 s for each second of frames, or up to 10 s if single calls are slow. If that is too little, it gets a random sample of that second.
If it falls behind, it gets one second at random out of several. Each value is weighted by the frames that it stands for, so
frames and seconds on which the function is slow keep their share of the mean. A function that takes `photons` nearly always gets a sample.

| Field | Meaning |
|---|---|
| `missing` | Frames that have not arrived. The newest 128 seconds of an epoch that lack some are read again at doubling intervals, and what has come is added |

| Event | What happens |
|---|---|
| You save a change to its file | It gets a new `version` within seconds. All its values are dropped, and every epoch is done again, newest first, from 32 to 64 of its seconds if it has more. Changes to other files that it imports or reads are not noticed, so change its own file too |
