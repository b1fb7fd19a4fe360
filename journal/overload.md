# Overload costs frames, not freshness

[The redesign of sending](sending.md) has since replaced the windows and most of the orders that this entry describes. Its periods and depths remain.

## The problem

At three times capacity results were stale most of the time, and at ten times up to 21 s old. Lanes already sent their
newest blocks first once frames aged out. But a result is fresh only if most of the frames of a recent 50 ms are in it, and
a third of every slice is not that. Work also queued at the nodes, where it was done in order however late, and blocks aged
out in the lane while a node was saving them, so stored frames were reported lost.

## Which frames to keep

| Option | Why not, or why |
|---|---|
| Call a result fresh if any recent frame is in it | Changes what fresh means: a dark detector with one live lane would pass |
| A coordinator announces the share of slices to keep | Needs an estimate of capacity. One that is too low drops frames that could have been saved, and the coordinator can fail |
| **An order of work: each lane begins every period of frame numbers at its start, and gets as far as it can** | No message and no estimate. The lanes' stretches nest, nobody idles, and nothing is dropped before its window ends |

The first two rows are reasoning, not runs. Periods go by frame number, because by the clock they would always begin at
the first pulse of a train. They last 0.3618 s: a tenth of that is over half a slice, and it steps through trains of 10 Hz by the golden ratio.

Lanes do not know where an epoch's slices begin. A stretch of 36 ms that lies across two slices may fill neither by half, so the
ledger now looks for 50 ms of mostly included frames that begin anywhere. That also removed an error: the age was counted from the end
of a slice that had once been mostly included, even if it had grown since, and so could be 50 ms too low. We found no other way to an
old result that is shown as fresh.

Newest period first can lose what oldest first would save, as in a burst of ten times for half a second. So a large backlog is served
oldest first, after the opening 40 ms of each period, and without even that once it is shrinking and near the end of the window.

### A stretch must not end when the time is up

Hits take longer than blanks, so such stretches were shorter in the rich part of a train. A length fixed beforehand would cure that, but needs the
estimate of capacity. Instead, once frames keep being lost, the block that lies least deep in its period goes first, in any period of the window. A new
period still goes first until it has the depth of the others, and the time that a poor one leaves over completes the rich ones. One lane, a train of 10 Hz whose
first quarter has four times the hits, and 2% or 10% hits in the rest. The hit rate of the kept frames reads low by this share of itself:

| Order, and the cost of a hit | 1.5 times | 3 times | 10 times |
|---|---|---|---|
| Newest period first; 4 blanks, as for a processor | 0.0, 0.2% | 0.3, 1.3% | 0.7, 2.9% |
| The same; 50 blanks, as for a disk | 0.6, 0.6% | 2.3, 3.3% | 6.1, 8.5% |
| **Least deep first**; 4 blanks | 0.0, 0.0% | 0.2, 0.1% | 0.6, 0.5% |
| The same; 50 blanks | 0.0, 0.0% | 0.0, 0.0% | 0.5, 0.3% |

The newest period may be two blocks ahead. With a lead of 3% instead, a steady lane kept going back for single blocks that were seconds old.
The figures hold for what is finally stored. A rich stretch is completed up to a window later, so the last seconds can still read low, and verdicts go on correcting for the place in the train.

### Ten times is at the limit of the arithmetic

A stretch then averages 36 ms, and counts as fresh from 25 ms. One that falls short makes results stale for about 0.2 s. With the nodes' processors as the
bottleneck and rich trains, in four seeds:

| Change | Fresh |
|---|---|
| None | 91 to 95% |
| Always finish the first 24 ms of the last period first | 97 to 99%, but slow disks fell from 81-95% to 70-88% |
| The same with periods of 0.338 s, or of 0.262 s | 92 to 98%; 52 to 61% |
| The same with answers wanted within 0.1 s | 93 to 99%. It would also hold back a busy machine that is not overloaded |
| **Finish a stretch to 28 ms only if it has reached half of that** | 97 to 100%, in three seeds, with slow disks at 78 to 89% |

For a disk, the rich quarter is 22 times its capacity, and 25 ms of it take 0.55 s. We found no order that keeps that fresh without choosing frames by their hits.

At 0.6 of the rate, the end of a stretch waits 0.4 of a period, or 0.145 s. The bound of 0.1 s that the outbox's test had under newest first came back with three stretches a period (bugs/8.6-outbox-limit-was-loosened.md).

## How much a node may hold

An order is of no use if the lane sends everything at once, so each node gets a limit on unanswered blocks. The hard part is that a
saturated node and one with a slow sync both answer late. The first needs fewer blocks, and the second more. In virtual time, with three uneven lanes:

| Limit | What happened |
|---|---|
| As many blocks as were saved in the last 0.15 s, and at least 16 | With slow disks 19 to 61% of capacity was acknowledged. Sixteen for each pair of lane and node was seconds of work, and late blocks were sent to nodes that were as busy |
| The same with 2, and no second copy while a node still answers | Slow processors were cured up to three times. A disk answers in groups, so the count never fell |
| Scaled by the target time over the time of an answer, with a target that rises at the fewest blocks and then decays | Fresh 98 to 100% up to three times. But with a sync of 0.2 s, raw lanes lost 2,122 of 4,800 frames |
| The same, with blocks paced | No gain |
| Lenient until more blocks only make answers later | Slow disks: fresh 24 to 78%. Syncs of 0.3 and 0.6 s lost frames |
| A leap in the limit when answers turn late at once | Slow disks: fresh 25 to 87% |
| A raised target is a trial, which ends if answers rise to meet it, and is not made soon after quick answers | Syncs of 0.1 to 0.6 s built a backlog of 1.5 to 5.6 s, and lost up to 333 of 4,400 frames if they began during the beam. Slow disks gave 75 to 80% of their capacity |

The rig's block sizes changed between these rows, so they show failures and are no ranking. The last condition came from a lane that was squeezed
to two blocks by its neighbours, took their queue for a slow sync, and squeezed them in turn.

No rule in the lane could tell the two apart in time, but the node can. After a commit that is slower than expected, it times a sync of one byte
(`storage/commit_times.py`). The probe runs between two commits, since beside one it would wait for the same disk. A fit of time against size was not built: the
sizes follow the lane's limit, so a wrong fit would feed itself. Each row adds to the one before:

| Change | Slow syncs: the slowest frame, in syncs | Slow disks: share of capacity at 3 times; at 10 times |
|---|---|---|
| Before | 9 to 16 | 75%; 75% |
| The node tells its sync, also while the probe runs, and the lane at once allows what is offered in four of them. A saturated disk commits half of what waits | 3 to 4, against 2.8 to 3.1 for release 0.2.2, which had no limit | 75 to 83%; 73 to 77% |
| A saturated node does not pass over a partner that is only busy | | 90 to 94%; 62 to 82% |
| The limit counts bytes, moves gently near its target and grows a little in each round, and a node that has not been tried gets one block | | 91 to 95%; 95 to 103% |
| No trial while the disk is saturated | | At 10 times, no seed of four fell below 91% |

We had blamed the groups, and halving them gave next to nothing by itself. A trace showed one disk 98% busy and the others 60 and 72%: a node had shunned its
partner for 3 s, so one disk wrote every batch. A seed can give over 100%, when the few frames that are kept happen to have fewer hits. The trial remains for delays that
nobody reports, such as a long path. The lane's own lateness is added to the sync, because a lane that is short of CPU hears every answer late.

A spare node that had once been given too much looked slow for 3 s, and did 19 of the 100 blocks that it could. Always allowing it one block flooded a slow path.
It is now judged by its latest block that had none ahead of it.

## Real processes

On three cores, at about five times capacity, the stretches lined up as planned, but results were fresh only 13% of the time. The drill gave each of two
lanes eight threads. All sixteen were busy, so the first block of a period took 0.2 to 0.5 s, and the ledger got a small share of a core. With two
threads each, the same rate was acknowledged and results were fresh 95% of the time. A drill now sizes the threads by its cores. Adapting the
number of threads to the time of a block was considered, and left out: heavy blocks would look like a crowded machine, and that mistake costs frames.

## The gateway

A gateway that is full stops reading, and the detector's buffer saves a burst or an outage whole. In a lasting overload that only makes results older until
the buffer overflows. Those images cannot be sent again, so the gateway drops some only after it has fallen 10 s further behind while frames were being saved.

## A lane's order of work

Moved from the manual, as it stood before release 0.5.0.

Frame numbers are cut into periods of 0.36 s at the cluster file's `rate_hz`. A lane that is behind begins each new period
at its start, and gets as far as it can. So all lanes save the same stretch of it, and the rest ages out untouched. The
length of a period makes every part of a pulse train equally likely to be kept, unless trains come at a multiple of 2.764 Hz.
If the cluster file has a pattern of tags by frame number that would keep in step with it, lanes take a period up to 10% shorter or longer.

| The lane's backlog | Goes first |
|---|---|
| Will be cleared within half of the window, or in time by spare capacity alone | The newest period |
| Is larger | The first 40 ms of the newest period, then the oldest blocks |
| Is shrinking, but is past 80% of the window | The oldest blocks. Results are stale meanwhile |
| Has kept losing frames for a second, though others were saved | The block that lies least deep in its period. So all stretches end at the same depth, also where hits slow the work down. Beyond the first 40 ms, each third of a period has a stretch of its own, so that frames wait less |
| The same, but bytes go as fast as they come again | The newest period |
| Is shrinking, but would lose frames even if all new ones waited | The last second's blocks, in order if they are few, and then the newest of the rest |

While frames are being lost, each stretch is continued to 28 ms before the next begins, since a shorter one does not count as fresh.
Beyond about twelve times the capacity, the stretches are too short.

Give the lanes of a machine no more `threads` in all than it has cores. In an overload every thread is busy, so more of them
only make each block slower, and take the time of a ledger on the same machine.
