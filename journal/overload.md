# Overload costs frames, not freshness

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

**A bias is left.** A stretch ends when the time is up, and hits take longer than blanks, so stretches in the rich part of a train are shorter.
Worked out for a train of 10 Hz whose first quarter has four times the hits, at 2% and 10% hits in the rest, the hit rate reads low by this share of itself:

| A hit costs | 1.5 times | 3 times | 10 times |
|---|---|---|---|
| 4 blanks, as for a processor | 0.1, 0.3% | 0.4, 1.4% | 0.7, 3.2% |
| 50 blanks, as for a disk | 0.7, 1.1% | 2.6, 3.6% | 6.7, 9.2% |

Verdicts correct for the mix of places in the train. A length fixed beforehand would remove the bias, but needs the estimate of capacity. It was not built.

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
| **A raised target is a trial, which ends if answers rise to meet it, and is not made soon after quick answers** | No frame lost with syncs of 0.1 to 0.6 s, after a backlog of 1.5 to 5.6 s. The other figures are in docs/performance.md |

The rig's block sizes changed between these rows, so they show failures and are no ranking. The last condition came from a lane that was squeezed
to two blocks by its neighbours, took their queue for a slow sync, and squeezed them in turn.

Slow disks remain the weak case. A block needs two disks, each syncs all that it has as one group, and with so little in flight they were busy only about 80% of the time.
A node could tell a slow sync from a full disk far better than a lane can, from the sizes and times of its own commits. That is the next thing to try.

## Real processes

On three cores, at about five times capacity, the stretches lined up as planned, but results were fresh only 13% of the time. The drill gave each of two
lanes eight threads. All sixteen were busy, so the first block of a period took 0.2 to 0.5 s, and the ledger got a small share of a core. With two
threads each, the same rate was acknowledged and results were fresh 95% of the time. A drill now sizes the threads by its cores. Adapting the
number of threads to the time of a block was considered, and left out: heavy blocks would look like a crowded machine, and that mistake costs frames.

## The gateway

A gateway that is full stops reading, and the detector's buffer saves a burst or an outage whole. In a lasting overload that only makes results older until
the buffer overflows. Those images cannot be sent again, so the gateway drops some only after it has fallen 10 s further behind while frames were being saved.
