# Reducing a frame where it lies

[frame-loops.md](frame-loops.md) ended with TCP's floor above the cost of the reduction. The whole pipeline reached under a quarter of
the reducer's own rate. All whole-machine figures here are from 32 Zen 3 cores, whose host withheld from 0 to 13 of them.

## Two designs

`python -m journal.experiments.shared_ring` runs real edge nodes and lanes on 2048 x 2048 frames with 2% hits. It keeps a fixed number of blocks
in flight, so the CPU time says more than the rate. One run of 4 s each, with 4 nodes of 8 threads:

| Design | ms of CPU a frame | Frames/s |
|---|---|---|
| Raw frames over TCP | 12.99 | 1,020 |
| A shared ring, into which the detector writes | 2.96 | 5,032 |
| The same ring, for a program with its own buffers, which must copy | 7.91 | 2,174 |
| The lane reduces, and sends records | 3.09 | 5,719 |

On three busy Zen 5 cores the ring took 1.23, 1.64 and 2.94 ms, and the lane 1.87, 1.54 and 2.15. The first pair made the ring look
better, and the repeats showed that to be noise. So they tie, and the lane wins on the rest. An existing program gains without a change, a
failover to another machine carries only records, and an outage of 30 s costs gigabytes in place of terabytes. Raw frames stay as the fallback.
The price is that the sending machine needs the cores.

## Decisions

- **The lane gets its reducer from an edge node**, as the same files that an epoch stores. Reading the cluster's files would have made a
  second source of truth, and would not work on a machine without them. The node answers the agent only once its lanes have followed.
- **A block that fails in the lane goes raw**, so the node's reasons, alarms and three tries are written once.
- **A reused buffer.** The old path took its checksum on the sending thread, so a block that aged out while queued could be overwritten and
  then saved. Now the checksum is taken at once, and records of a block that was given up meanwhile are dropped.
- **Checksums in advance and the compiled receive loop are gone.** The loop took C symbols from xxhash. Raw frames are now the rare case, so plain
  `recv_into` does. What that costs them was not measured separately.

## What stood between the design and the reducer's rate

| Finding | Evidence | Change |
|---|---|---|
| Python is slow after a frame has emptied the cache | With one call for each frame, the interpreter took 19% of a lane on Zen 5, and 9% with one for eight | The reducer takes a list of frames that lie apart |
| Each lane had its own copy of the constants | The reducer alone did 11,113 frames/s with one copy, and 8,439 with eight | Tables are mapped from shared memory: 9,669 and 9,298, in a slower hour |
| A lane's GIL | With blocks of 8, two lanes of 18 threads saved 4,497 frames/s and left 14 cores idle. Four saved 5,761 | Fast simulated lanes send blocks of 16 |

We had expected fewer edge nodes to help, since eight take 4 cores. It was worse, because each has one lane. A non-temporal prefetch of the frame
gave 10,492 against 9,298, in one run, which is within what the host varies.

The pipeline then held 62% of the reducer's rate in one run of two, and saved 69% when offered 70%. The lanes cost no more than the reducer alone, so what
remains is the 8 to 9 cores of the other roles. At 60% hits it saved only 15 and 23%. There the lanes, which also draw each hit, took 16 ms a
frame or more against the reducer's 7.6 to 11.5, and we did not get to profile that.

The shared tables were at first files in `/dev/shm`, which outlived their users. Deleting them on exit would not cover a kill. They are now anonymous files, found
through an abstract socket, and the kernel frees both. If the process that made one ends, its users keep it, and later processes share a second copy.

## A lane that is short of CPU

At first such a lane lost frames while the edge nodes were idle, which 0.2.2 did not: the audit lost 40% with three lanes in one starved process. Now a
connection that has credit, room and no record to send takes a raw block from the reducer's backlog, in that backlog's order, once the oldest has waited 0.1 s. Nothing
is queued as raw beforehand, so a slow path or a full node takes no block away from the reducer. Frames over 640 KiB never go raw to the lane's own machine.

Three real edge nodes, and three lanes in one process that shared a core with busy loops. Frames of 256 x 256 for 8 s, with a window of 2 s. Each figure is the
frames lost in one run. The machine was very busy with other work, and steal was not recorded, so only large differences mean anything.

| Frames/s, block size, busy loops | Only reducing | `threads=0` | Raw as well | The same, and the reducer rests |
|---|---|---|---|---|
| 1,000, 1, 3 | 2,893 | 0 | 0 | |
| 2,000, 4, 5 | 2,884 | 0 | 0 | |
| 1,000, 1, 5 | | 0, 0 | 0, 0 | 0, 0 |
| 2,000, 4, 7 | 6,668 | 268, 0, 4,704, 0 | 4,528, 0, 0, 0 | 1,308, 0 |
| 1,000, 1, 2, side by side on that core | 5,950, 6,091 | 5,365, 5,566, 5,580, 5,032 | 5,275, 6,183 | 4,369, 5,972, 5,950, 6,020 |

The reducing threads compete with the event loop that sends. So they now rest while small blocks go raw and the loop's tick is late. In the third row that cut the 99th
percentile of the delay from 1,187 and 413 ms to 266 and 256. A gain in frames saved did not show above the noise. Resting whenever the lane is behind was not built: on a slow path it
would never catch up. Where even raw sending loses most frames, as in the last row, the lane was no better than `threads=0`, and mostly a little worse.

With lanes and edge nodes all on one core, raw blocks of 2 frames helped: 10,898 and 8,542 of 12,000 were saved, against 4,352 and 2,896. Blocks of 16 did harm: 17,024 and
9,856 of 48,000, against 22,144 and 25,104. The limit had been on the size of a frame. Stopping only once frames kept being lost was not enough: it saved 27,248 and 25,328, and
reducing alone all 48,000 in the run between them. Blocks of 4 frames helped and blocks of 7 did harm, which set the size. The audit's blocks are larger, so a ban
would not have cured it. Such blocks then went to the same machine only after 40% of the window, and not while frames kept being lost.

That rule stopped sending raw just when the audit's lanes needed it. They share one process, and Linux shares a core between sessions, so they starve while each node still gets its turn.
What decides is the share of hits, since a hit costs more to reduce than to send. Three lanes and three real nodes on one core, blocks of 16 frames of 256 x 256 for 8 s, a window of 3 s, and one run each on a busy machine. Frames lost:

| Frames/s, hits, busy loops beside the lanes | Only reducing | That rule | Raw from 40% of the window | Raw from 0.1 s |
|---|---|---|---|---|
| 14,000, 2%, none | 46,976 | 59,104 | 60,816 | 69,072 |
| 3,000, 2%, 10 | 7,232 | 8,144 | 8,256 | 7,968 |
| 6,000, 30%, none | 17,344 | 20,336 | 17,696 | 16,336 |
| 2,000, 30%, 10 | 4,400 | 4,544 | 4,032 | 4,864 |
| 1,500, 30%, 16 | 3,568 | 3,248 | 3,088 | 2,208 |
| 2,000, 60%, 8, in blocks of 30 | 2,640 | 3,210 | 0 | 0 |

So blocks with many hits now go raw from 0.1 s. Those with few keep the old rule, and also need an event loop that runs on time. The line between them, at one hit in ten, is a guess between the measured rows.
On two cores, which is less than it asks for, the audit gave up 620 blocks under the old rule and 140 with raw from 0.1 s. On four it gave up none under the old rule, and on three none now. A run of today's rule on two cores, which a drill and tests shared, gave up 3,313.
Large frames were tested only in virtual time. Two overloaded machines can still send them to each other, which costs both.

## The outage

The first drill with every edge node down never recovered. The drill's own power loss deleted the experiment's stamp, because it is an empty file.
After that was mended, a run at 4,000 frames/s saved 98.6%.

On four cores at 2,200 frames/s, 3% were lost. A run with a shorter outage showed when: 1,347 in the drill's first seconds, none while the nodes were down or starting, and 4,398 in the 8 s after their return. Lanes then sent their records at up to five times the
detector's rate, and the nodes, the archive and the indexers took the processors from the reducers. So frames with a window of 1 s were lost for records that had a minute. A fixed pace for catching up would have slowed machines
that have cores to spare. Instead a lane that is behind tells the nodes on its machine. They slow the archive and the scrub, and tell their lanes to keep old records back.

In virtual time that turns a loss into none (`tests/edge/test_catching_up.py`). On real processes the machine's speed moved by a factor of two between runs, so the pairs prove little:

| Frames/s on four cores, and the outage | Frames lost after the return: before | Now |
|---|---|---|
| 1,000, 30 s | 0 | 0 |
| 1,100, 25 s | 0 | 0 |
| 1,400, 20 s | 5,062 | 2,792 |

In the last row the old records did wait, and the four cores were still too few: the lanes needed 2.4 to 2.7, and the other roles 1.8. Each node also takes 2 to 3 s of CPU to start, which no lane can put off.
A repeat at 2,200 frames/s lost frames at the same pace before the outage as after it. The lanes alone then needed 3.2 cores, against 2.2 in the first run, and we do not know why.

## The outage, on a quiet machine

At 4,000 frames/s on Zen 3 with steal of at most one core, neither the old rule nor the new one lost a frame, in three alternating runs each. So the 1.4% that started this needed
the 6.4 cores that the host had withheld in that run, and the gain of the new rule is shown only in virtual time. The new code's three runs failed two other checks, through a fault in the
drill's own reading of hits, which has since been fixed.

## When a lane sends raw frames

Moved from the manual, as it stood before release 0.5.0.

Every block ends in exactly one of the two callbacks. A block that ages out while a node has it waits up to 2 s for the answer. The
ledger has the last word on one that is reported as lost. All calls belong on the event loop's thread.

Pixels that were read after the window had passed are never saved. The lane also compares a sample of each frame before and
after it is reduced, and gives up a block that was written to. That catches a buffer that is reused early, but not every stray write.
Where that sample is nearly uniform, eight rows are hashed, or the whole frame if they have fewer than 20 single photons.

Each block holds Python's lock for 1 to 3 ms, so a process reduces at most about 200 a second, and sends the rest raw. At higher rates use larger

The lane sends raw frames, which the edge node reduces, in these cases. That takes about four times the CPU in all.

| Case | Note |
|---|---|
| Its threads have fallen 0.1 s behind | Only as many blocks as the nodes have room for, after all records. It ends when the lane has caught up. Frames that take over 640 KiB to send go only to a node on another machine |
| `threads=0` | Always. For a sending machine whose cores are needed for other work, or a program that a crash in the reducer must not end |
| It does not have the reducer yet | For a second or two after its start, or after a change that it has missed |
| A block has frames from both sides of a change, or from before the lane's first reducer | Only that block |
| It cannot build an equal reducer | The edge node raises an alarm with the reason |
| Its reducer fails on a block, or has not finished it after 10 s | Only that block, if its window has not passed. The node says what is wrong with it. A thread that hangs is replaced, and raises an alarm. It may keep a core busy until the program is restarted |

To a node on the lane's own machine, a block of over 640 KiB goes raw only if its frames are smaller than that and about one in ten is a hit,
or after 40% of the window if the lane's event loop runs on time and frames do not keep being lost anyway.
That second rule was deleted when rows went ahead, to make the lane simpler, and is back. In virtual time, lanes whose threads managed 60% of the frames
lost 33% of them in 8 s beside idle nodes without it, and none with it, as in 0.4.0.

Records are small, so a lane outlasts an outage of every edge node: at 2,000 frames/s and 2% hits, 30 s take 1.4 GB. Afterwards it sends them as fast as
the nodes take them, but not while a lane on a node's machine is behind with reducing: new frames have seconds, and records a minute.
Records that are 48 s old, or that fill 80% of `max_bytes`, do not wait.
