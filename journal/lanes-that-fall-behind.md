# Lanes that fall behind

## The problem

At the surge's 625 frames/s of 2048 x 2048 and 60% hits, lanes on 8 cores dropped a tenth to a third of their frames unreduced. The guess was
that they lacked processor time, and should find peaks before they compress. All figures are from virtual AMD EPYC machines, whose speed varied by a quarter.

**The guess was wrong.** One thread alone takes 6.3 ms a hit: 1.1 to draw it, 2.0 for the peaks of it and its blanks, and 3.2 to compress. So the surge needs
2.4 cores. In a drill that counted 62 to 73%, a lane's seven threads ran for 1.9 s a second. Offered more, they ran as long, waited 1.0 s for a core, and slept for the rest.
They queued for the GIL: about 16 times for a block of four frames, and five of those were the simulator's. Pinning them, or their scheduling policy, changed nothing clear.

## The decision

- **A lane that is behind reduces several blocks in one call** (`edge/sending/reducing.py`): as many as it has threads, up to about 128 MiB. Compressed frames are no longer joined, and
  those of up to 2 MiB are hashed without giving up the GIL. These three were not measured apart.
- **The simulator draws up to 31 MiB of hits in one call**, and its lanes keep 2 GB of freed memory.

One lane of seven threads and two edge nodes shared eight cores, with disks in memory, a window of 1 s and 1 GiB for the lane. Three runs of 10 s each, in turn, at 940 frames/s:

| | Frames reduced, % | Pixels kept, % |
|---|---|---|
| Before | 48, 55, 68 | 48, 55, 68 |
| Only the simulator's drawing | 54, 55, 65 | 54, 55, 65 |
| Only the lane's changes | 58, 61, 63 | 58, 61, 63 |
| Both | 71, 74, 80 | 71, 72, 75 |
| And more freed memory kept. An earlier single run gave 100 and 91 | 78, 81, 82 | 76, 71, 79 |
| Frames that lie in a ring, so nothing is drawn: before | 73, 75, 79 | 73, 74, 76 |
| The same, now | **100, 100, 100** | 66, 74, 83 |
| Drawn, at 625 frames/s: before | 81, 84, 100 | 81, 84, 100 |
| The same, now | **100, 100, 100** | 100, 100, 100 |

So with drawn frames, neither change gains by itself. The nodes now limit the pixels, at 280 to 380 hits a second.

With a whole drill on those eight cores, they are really full. At 625 frames/s it counted 87, 92 and 93%, against 62 to 73%, and kept 79 to 82% of the hits, against 44 to 61%.
One of the three earlier runs had a profiler beside them. That gain in pixels comes from the lane's memory. With only 300 MiB it counted 92 and 96% against 70 and 72%, and kept 49 and 54% against 49 and 56%.

A sender's functions may read every block into one buffer. Finding that out after the shared call was too late: the reducer had seen one frame several times, and a later
frame lacked a peak. So fingerprints are compared before the call, and such a lane goes back to single blocks.

## A shared call must be short

No block of a call is done before all are. With only the bound on bytes, eight threads whose pixel functions took 0.2 s each saved 4.2% of 500 frames/s, since
their calls outlasted the window of 1 s. And one function that was stuck cost the other blocks of its call.

A call now gets as many blocks as fit into 0.25 s at the pace of the last one. If it lasts 1 s, its blocks wait again, and go singly for one window. A short window shortens both times.
That lane then saved 15.5%, in calls of one block (one run each). At 940 frames/s from a ring, two runs with these bounds and two without all reduced 100%.

## Peaks first lost

`journal/experiments/peaks_first.py` compresses nothing of a block that has waited 0.25 s. A lane with one thread was offered 480 frames/s from a ring, which is 1.4 to 2.2 times what it could do:

| | Frames reduced, % | Pixels kept, % |
|---|---|---|
| Whole frames are dropped | 47, 55, 70 | 47, 55, 70 |
| Peaks first | 76, 100, 100 | 25, 11, 27 |

Pixels cannot be replaced, and the frames that are dropped are chosen by their numbers, so they only widen the error bars.

## The narrow network

Four edge machines on 32 cores and one disk, 1024 x 1024 at 2,500 Hz, and links of 160 Mbit/s. The dropped frames were no regression: they had the same cause.

| | Fresh, % | Counted, % | Hits with a copy, % | Network used for pixels, % |
|---|---|---|---|---|
| 6d037b4a, the first 45 of 60 s | 100, 100 | 96.7, 99.4 | 93.8, 99.0 | 71, 56 |
| Now, in turn with those | 100, 100 | 100, 100 | 100, 100 | 79, 84 |
| Now, with disks in memory | 100 | 100 | 100 | 86 |
| All 60 s on another machine, with `journal/experiments/patient_while_deferring.patch` | 98.3, 94.1, 100 | 100 | 100 | 42, 74, 77 |

In the run with 79%, nodes took a partner for stopped seven times, after 0.08 s without an answer. With the patch none did, but it showed no gain and is slower to leave a dead partner, so it was not kept.
Its two stale runs are the only ones in which nodes blamed a partner's disk, and the first also lost 119 s of processor time to its host. Whether the disk or the patch made them stale was not separated.

## Power cuts that looked like a crash

A raw block was given up once three nodes had died with it, even if each time the whole site had gone down. A lane now waits 0.5 s after the last death, and keeps the block if
another node went down too. It does so up to the tenth death, since two deadly blocks could otherwise excuse each other for ever.

## Functions that own their pixels

A full lane still holds pixel functions for `window_s`. No way was found to tell what a function owns: it may hold compressed bytes, or point into a ring.
Dropping them all would halve the pixels that a ring's sender keeps ([rows-ahead.md](rows-ahead.md)).
