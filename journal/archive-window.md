# Pixels yield to peak lists through one shared signal

## The problem

Pixels and peak lists wait in the same first-in-first-out queue on the link. With the link at a third and full of
pixels, a peak list's round trip must stay under 150 ms at p99, and the link must stay 85% used. The rate is not known
and changes. Left to TCP, bulk transfers fill the whole buffer, which at a third of the rate takes 300 ms to empty.

## Choice: the receiver pulls, under a window that follows delay

Archive nodes have to dial out anyway, so they ask for every batch, and what they have asked for is the credit. Each
measures the round trip with small probes and scales its window towards a fixed queue. They need no coordination,
because they all see the same queue. Sizes are listed before batches are fetched: a request for "up to so many bytes"
can come back with one batch of 2 MiB, and many of those at once overshoot.

## What was tried

In virtual time: two archive nodes, 40 ms, a link falling from 18 to 6 MB/s for 20 s. A slow link is the hard case,
because one fetch is a large part of the queue.

| Version | Used | Round trip, ms: median | p99 | Most |
|---|---|---|---|---|
| Aim at 20 ms of queue, fetches of 256 KiB | 97% | 92 | 203 | 257 |
| Fetches of a quarter window, smaller least window | 100% | 69 | 175 | 216 |
| Also hold back while a probe is 40 ms late | 92% | 73 | 165 | 216 |
| **The same, aiming at 15 ms** | 100% | 65 | 96 | 185 |
| The same, aiming at 10 ms | 99% | 59 | 82 | 177 |

The steady state was never the trouble; the first quarter of a second was. A window that takes 65 ms to cross takes
195 ms at a third of the rate, and the probes that would show it are stuck in that queue. Holding back on lateness was
expected to cure that alone, and did not. What is already on its way cannot be called back, so the worst trip stays
near three times the aim. 10 ms is a little better here, but leaves less room for the delays of busy processes, which
would be taken for a queue.

On real processes and the emulated link (`benchmarks/storage/archive_link.py`), the first run gave a p99 of 79 ms with the
link 100% used.

## A link that was not full before it slowed

Every trial above began with a full link. Real peak lists (`benchmarks/faults/brown_out.py --hit-prob 0.3 --mbit-s 819`) then had a p99 of 117, 185,
215 and 256 ms. On a link with room no queue ever shows, and every burst of batches fills the window for a moment, so it grew without
bound. When the link slowed, all of it went into the queue.

In virtual time, with the link 50, 70, 90 and 120% used beforehand and three seeds each. A p99 over 20 s allows 0.2 s of late trips.

| The window grows if it held something back, and | Seconds of trips over 150 ms | Least use of the link | |
|---|---|---|---|
| Nothing else | 0.06 to 2.38 | 89% | |
| It is under 1.3 times what a round trip lately carried | 0.07 to 0.22 | 97% | A slow disk at the edge would hold it shut |
| It is under 1.25 times the mean of the bytes crossing | 0.05 to 0.19 | 94% | The mean lags, so it opened too slowly, and a test failed |
| It has been 70% full at every probe for three round trips | 0 to 0.25 | 72% | One low probe starts the wait again |
| **It has been 80% full on average, over 0.25 s** | 0.08 to 0.20 | 94% | |

Holding back after 25 ms of lateness, in place of 40, left a full link only 78% used. The margin is thin whichever is chosen, since
a full window takes three times as long to cross as it did. On real processes the same command then gave 108 and 145 ms.

## A bug that a byte count found

After an outage, 24% more bytes crossed than there were pixels. The link comes back for all nodes at once, each still
believed that the others were cut off, and each claimed the whole backlog. Now a node waits to hear from its peers, and
claims only four windows ahead.

## A window that never opened again

Archiving sometimes did not finish in a drill's drain time. The gauges of a drill on two cores showed one archive node pulling nothing
for 26 s after an edge node had been paused, with 2,500 batches waiting and a window that seemed full. A failed fetch cancels the others
from that node, and one that had been admitted but had not begun never gave its bytes back. The code knew of this and yielded once to
let the task start, which is not enough: the cancellation can come in that same turn of the loop. The share is now given back when the task
ends, however it ends.

The same record showed a second, milder cause, which remains. On a machine with no processor time to spare, probes came back after 50 to
75 ms on an empty link of 40 ms. That is taken for a queue, and the two nodes together pulled about 8 MB/s until the beam stopped, and 40 to
50 MB/s afterwards. Taking the least of 8, 16 or 32 probes in place of 4 would hide such delays, but each missed the 150 ms limit in the brown-out.
Pixels that wait at the edge are safe, and the processor was needed for frames, so it was left.

## Not built

Cutting a batch into slices for the link. Capping a batch at 2 MiB of pixels costs nothing, since one sync covers many
batches, and needs no second way to read.

## Peak lists through a brown-out

Moved from the manual, as it stood before release 0.5.0.

`python -m benchmarks.faults.brown_out` times every peak list while the link, 40 ms long and full of pixels, runs at a third for
20 s. Three runs each, on 22 Zen 5 cores or, for the last, on 16 of a busy machine, with every epoch ending `final`:

| Options | To the broker and back, p99 of each run (target 150 ms) | Link used (85%) | Slots busy while hits were shed (90%) |
|---|---|---|---|
| `--expensive` | 93, 94, 111 ms | 92 to 98% | 99% |
| None: 60% hits | 119, 131, 104 ms | 90 to 94% | 96%, in the one run with a backlog |
| `--hit-prob 0.3 --mbit-s 819` | 108, 145, 125 ms | 92 to 94% | No backlog |

The median is 63 to 67 ms. The slow trips, of up to 271 ms, come as the link slows, behind pixels that were already on their way. The wait for
a slot comes on top: with slots to spare the p99 is then 141 to 160 ms, and without, the median wait is up to 185 ms. A hit that no verdict waits for may wait
seconds.
