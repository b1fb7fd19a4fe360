# Reducing a frame where it lies

[frame-loops.md](frame-loops.md) ended with TCP's floor above the cost of the reduction. The whole pipeline reached under a quarter of
the reducer's own rate. All whole-machine figures here are from 32 Zen 3 cores, whose host withheld from 0 to 13 of them.

## Two designs

`python -m experiments.shared_ring` runs real edge nodes and lanes on 2048 x 2048 frames with 2% hits. It keeps a fixed number of blocks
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
The price is that the sending machine needs the cores. A lane that is short of them loses frames, and does not hand them to an idle edge node.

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

## The outage

The first drill with every edge node down never recovered. The drill's own power loss deleted the experiment's stamp, because it is an empty file.
After that was mended, a run at 4,000 frames/s saved 98.6%, while the host withheld 6 cores. We did not find out where the rest went. A run with as much
steal and no outage also lost frames, which waited over the window of 1 s to be reduced. None was lost at 500 frames/s on four Zen 5 cores, or in virtual time.
