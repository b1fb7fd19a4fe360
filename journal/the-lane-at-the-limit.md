# The lane at the limit

## The problem

Once the edge node no longer waited for the GIL, a machine of 12 cores was full at about 530 hits a second, and the lanes took 13 of each hit's 20 ms.
On sixteen machines, some lanes shed a quarter of their rows beside idle cores. And an overload kept its rate, but not its freshness.
[What a hit costs](cost-of-a-hit.md) has the coder. This entry has the rest of the lane.

"Quiet" figures are from 32 Zen 3 cores that ran nothing else. "Busy" ones are from eight Ice Lake cores of a host with a load of 50 to 75, where equal runs differed by a third.

## Why rows were shed beside idle cores

A lane stopped its reducer while a new record waited and **any** node on its machine lacked processor time. An idle spare node says so as soon as lanes fill the cores.
So rows waited for 1.5 to 2.3 s behind a home node whose network was full. We tried deleting the rule, since the node is now quick.
These are busy runs of `pixel_path --cores 4 --lanes-per-edge 2 --hits-per-s 600`, in turn, with a node that may not raise its priority:

| | Hits/s | The lane's CPU for a saved hit, ms |
|---|---|---|
| The lane holds back | 146; 152 | 14; 13 |
| It never does | 173; **75** | 15; **33** |

So the collapse is still there without the rule, and the rule was narrowed. Only the node that takes the records counts, and only while it takes pixels.
Half of the lane's cores always go on, since a node needs about half as much as its lanes.
The surge on links of 160 Mbit/s then counted 98.7% of its frames and kept a copy of 96.8% of its hits, in one quiet run. The target for the first is 99.9%.

## Pixels that would be dropped anyway

Finding only the peaks of late blocks [lost before](lanes-that-fall-behind.md#peaks-first-lost), because it gave up pixels that could have been saved.
But once a lane's memory is full of records, each new one pushes an old one out, and compressing saves no pixel. So a lane that is full **and** behind finds only peaks,
which takes a third of the time, until 5% of its memory is free. It decides for whole blocks before it has looked at them.
In virtual time, with processors for half of the hits and disks for a seventh, every frame is then counted, and the disks stay over 90% busy. It has not been timed on real cores.

While a node still takes first copies, the lane goes on compressing and may shed rows. Those pixels get their second copy if the surge ends in time.

## The GIL

Every release of the GIL is a chance to sleep, and the kernels of these virtual machines wake a thread on a core that is already busy.
A library that stood in front of `PyEval_SaveThread` counted the releases for 100 blocks of four frames at 60% hits:

| Where | Before | Now |
|---|---|---|
| The pedestal tracker's numpy calls, in only 12 looks | 396 | 12 |
| Copying the found peaks, which numpy does without the GIL however few they are | 100 | 0 |
| Drawing, searching, coding, sealing, Zstandard twice, and one `bincount` | 682 | 682 |

The second column is by reading. Sealing is new among these: hashing and joining a blob used to hold the GIL for 0.45 ms a hit, or a sixth of the time at the brief's rate.

One lane on 12 quiet cores saved 387 hits a second, where four saved 545, and its records waited 168 ms to reach the node. Its sending thread's queue was full with one record of 2 MB,
and a busy event loop refills it only about 150 times a second. The queue now takes 16 MB.
**That guess was wrong, or not the whole cause:** one lane then saved 313 on 12 cores and 349 on 8 ([N2500](bugs/N2500-one-lane-leaves-cores-idle.md)).

## The simulator

A hit was a copy of its background with spots on it. The copy took 18 to 23% of a lane on the sixteen machines, and 3.3 ms here (busy).
Hits are now drawn on frames that remember their background, so only the last spots are put back: 0.9 to 1.2 ms (busy), with the same pixels.
That takes up to 0.5 GB more for each lane at 60% hits. The reducer now reads a hit from memory, as it would a real one, where the copy had left it in the cache.

A private mapping of the pool was not tried. It would cost about 200 page faults and 2,000 page table entries a hit.

## Overload

A result's greatest age is the time to reduce 28 ms of frames, plus a period of 0.36 s, plus the way to the viewer. At ten times the capacity the first two are already 0.64 s.
A call that several blocks share took up to 0.2 s, and the opening of a period waited for one such call before it was part of another. Calls now take up to 40 ms.
These are single busy runs of `faults.overload --side 1024 --seconds 12`:

| Frames offered a second | Calls of 0.2 s: saved; fresh | Calls of 40 ms |
|---|---|---|
| 5,000 | 3,894; 99.4% | |
| 10,000 to 12,500 | 3,589; 99.2% | 4,432; 99.7% |
| 25,000 | 3,930; 94.8% | 4,868; 98.7% |
| 39,000 | | 4,759; 94.0% |
| 50,000 | 4,935; 54.5% | |

On the quiet machine, three drills of 20 s and another case ran side by side, each on eight cores:

| Frames offered a second | Saved | Fresh | Greatest age |
|---|---|---|---|
| 10,000 | 4,399 | 99.9% | 1.02 s |
| 25,000 | 5,827 | 99.4% | 1.08 s |
| 50,000 | 5,710 | **98.5%** | 1.22 s |

So more load saves no less. The first saved only 75% of the best rate; its blocks are smaller, but that was not traced.
A shorter stretch would do if fewer frames counted as fresh. That would weaken the promise, and was not built.
[N2019](bugs/N2019-stale-at-five-times-the-capacity.md) also had a wrong `rate_hz`, and is still stale at five times the capacity.

## Scheduling

Single quiet runs of `whole_machine` at 8,000 frames a second, of which the host took up to 1.9 cores:

| The reducing threads | Saved a second | Viewer p99, ms |
|---|---|---|
| As they are: `SCHED_BATCH` | 6,885; 6,760 of 7,870 | 1,178; 2,511 |
| With a slice of 30 ms | 6,547 | 601 |
| With that, and a niceness of 8 | 6,171 | 585 |

Neither saves more, so neither was kept. At `SCHED_IDLE`, a busy run saved a third as much. That answers [the earlier trial](experiments/reducer-scheduling.patch).

Pinning each reducing thread to a core gave 352 hits a second against 349 (quiet, 8 cores), and 174 against 176 (busy, 4 cores). Half as many threads again as cores gave 173 there.

## Why the whole machine does not hold 80%

These are single quiet runs of `whole_machine` at 2% hits. The reducer alone did 9,843 frames a second, so each frame takes 3.25 ms once all cores are busy.

| Offered | Saved | Viewer p99, ms | Cores: lanes, edge nodes, all others | The lanes' threads wait for a core |
|---|---|---|---|---|
| 4,000 | All | 175; 108 to 125 after the first second | 10.5, 4.1, 3.6 | 3.7 |
| 6,500, with the last code | 99.3% | 2,735; 313 to 582 after the third second | 17.3, 6.0, 4.6 | 26.6 |
| 8,000 | 86% | 1,178 | 20.6, 5.5, 3.9 | 35.8 |

A lane spends no more on a frame than the reducer alone does. But all other roles take 9.4 to 10.6 cores, where 80% leaves them 6.4. The largest part is the eight nodes' event loops, at 3.1 to 4.1 cores,
and it hardly grows with the rate. The latency is the wait for a reducer: a frame is seen about as soon as it is acknowledged. Even at 6,500, four cores were idle while 27 threads waited.
The first seconds' stale results came in two runs of six, and were not traced.

## What `up` says

With all 32 cores busy, lanes and edge nodes took 26.1 cores for 6,885 frames a second at 2% hits, which is 3.8 ms a frame. At 60% hits they took 12.2 ms.
`up` had used the cost of a blank on an otherwise idle machine, and so promised 11,000 frames a second there. It now takes 3.5 ms a frame and 14.5 more for a hit, and says 6,700, which is about where frames begin to be lost.
One node takes 0.9 GB/s of its own hits, since it saved 918 a second of records that were made beforehand.
