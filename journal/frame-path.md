# Getting large frames through TCP: the cost was not where we thought

## The problem

One 32-core machine held 900 to 1,500 frames/s of 2048 x 2048, against a target of 4,000, which allows 8 ms of CPU for
each frame. [edge-throughput.md](edge-throughput.md) blamed memory bandwidth, without having measured it.

## The machine's limits

A throwaway C program moved frames of 8 MiB from pools of 128 MiB, on a virtual machine with 32 Zen 5 CPUs. Each figure is
one run of half a second, with other work in the background.

| | Threads or connections | Frames/s | CPU a frame, ms |
|---|---|---|---|
| Reading memory | 1; 32 | 5,200; 34,500 (290 GB/s) | 0.19; 0.86 |
| Copying memory | 1; 32 | 2,800; 18,900 | 0.36; 1.62 |
| Loopback TCP, one reused buffer of 256 KiB | 16 | 8,800 | 2.8 |
| Loopback TCP, frames; sockets of 128 KiB, 512 KiB, 4 MiB | 16 | 3,600; 4,300; 4,700 | 5.6; 5.3; 4.8 |
| The same at 512 KiB, both ends pinned to one core | 32 | 12,000 | 2.6 |
| Pages lent with `vmsplice`; sockets of 512 KiB, 4 MiB | 16 | 8,600; 11,100 | 3.0; 2.3 |

So total bandwidth was not the limit. Eight passes over each of 1,500 frames a second are a third of what memory gives. But plain TCP
alone, with no hash and no reducer, barely reaches the target. It costs half as much with both ends on one core, which
points at socket buffers that one core writes and another reads. Lending avoids those buffers, and needs no pinning.

## What was tried

`benchmarks/edge/edge_throughput.py`, 2048 x 2048, 2% hits, 8 nodes of 4 threads, overloaded for 3 s. One run each, while other
work took up to half of the machine, so the CPU times say more than the rates, and small differences say nothing.

| Sender | Sockets | Frames a block | CPU a frame, ms: edge + lane | Frames/s |
|---|---|---|---|---|
| Copies (two runs) | 512 KiB | 1 | 6.5 + 4.4; 6.5 + 4.3 | 1,930; 1,530 |
| Lends, from a Python loop | 2 MiB | 1 | 6.1 + 4.4 | 1,770 |
| Lends, from a compiled loop (two runs) | 2 MiB | 1 | 5.6 + 3.1; 6.0 + 3.4 | 1,600; 1,910 |
| Lends, from a compiled loop | 512 KiB | 4 | 5.6 + 4.0 | 1,820 |
| **Lends, from a compiled loop** | **2 MiB** | **4** | 4.8 + 3.0 | 1,970 |

**Lending** gained nothing from Python, as once before. A pipe holds 1 MiB, so a frame takes 16 calls, and each gives up
the GIL; a quarter of the lanes' time went into waking threads. `net/pumps.py` makes all of them in one numba function.
The price is that a lane imports numba. Where the calls are forbidden, the rest of the buffer is copied as before.

**Four frames to a block** share the interpreter's work, which runs from a cold cache after every 8 MiB. The simulated lane
sends blank frames straight from its pool, as a detector would from its ring buffer. A lane only groups frames that are
due at the same tick, so slow lanes wait no longer than they did.

**Pacing had never been switched off.** Call stacks showed timers being set from `tcp_write_xmit`, although the
connections used Reno. They had been opened under BBR, the machine's default, and changed afterwards. With Reno chosen first, a
lane's CPU fell from 2.7 and 2.7 ms a frame to 2.1 and 2.3, in alternating runs on 14 cores. The rate was within the noise.

**The emulated link** took 0.16 of a core at 100 frames/s and 60% hits, which would be a whole core at 625. With chunks that
grow with its rate, it took 0.45 there.

**Drills gave the busiest edge node too few threads**, because they divided the frames evenly and the lanes are uneven.
With four nodes of three threads, 625 frames/s at 60% hits lost 27% of the frames while 11 cores were idle.

## The whole pipeline afterwards

`python -m benchmarks.system.pipeline rate --data /dev/shm --seconds 8 --viewers 8 --edges 8`, with `--side`, `--hits` and
`--rates` as below. Each run shared the machine with the checking of earlier ones. The old code was not run beside it,
so some of the gain over earlier figures may be due to a quieter machine.

| Frames | Frames/s | Held | Capture to viewer, p99 in ms | CPU a frame, ms: edge + lane |
|---|---|---|---|---|
| 2048 x 2048, 2% hits | 2,000 | 3 of 3 | 176, 418, 431 | 5.8 + 2.7 |
| | 2,500 | 1 of 3 | 523; 769 and 1,048 failed | 5.9 + 2.8 |
| | 3,000 | 2 of 3 | 746, 964; 1,349 failed | 5.4 + 2.5 |
| | 3,500 | 1 of 1 | 2,565 | backlogged |
| 2048 x 2048, 60% hits | 625 | 3 of 3 | 199, 289, 343 | 12.1 + 4.0 |
| 256 x 256, 2% hits | 50,000 | 3 of 3 | 131, 132, 135 | 0.18 + 0.09 |

The failed runs saved every frame, but their results were stale for 2 to 6% of the time. At 3,000 the median delay was
0.5 to 0.9 s, and at 3,500 it was 1.2 s. Those runs built up a backlog, so longer ones would probably fail.

At 2,000 frames/s, an edge node's 5.8 ms were 1.9 in the reducer's kernels, 1.0 copying from the socket, 0.7 hashing and 0.3
waking threads; the rest was Python, TCP and storage. A lane spent 0.7 hashing. At 8 ms a frame, 4,000 a second would need every
CPU, with none left for the other roles. The limit comes sooner because the busiest node's threads wait for a CPU 70% as long as
they run, even while a third of the CPUs are idle. We did not find out why. [frame-loops.md](frame-loops.md) takes up from here, and tries pinning.

## Not built

A checksum in a trailer, and reducing strip by strip, would both save passes over memory. The two hashes together cost
0.9 to 1.4 ms a frame, which bounds the trailer's gain, and each chunk would add a wait for the GIL. Strips would also need the frame's
background before its first row is scanned. (The hashes later turned out to need neither a trailer nor the GIL.) `MSG_ZEROCOPY` copies on loopback, and
`sendfile` would make a detector keep its frames in a file.
