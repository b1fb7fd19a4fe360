# Where a frame's time goes between the lane and the reducer

The targets for one 32-core machine are 4,000 frames/s at 2048 x 2048 and 50,000 at 256 x 256. Neither was reached in
the work recorded here; docs/reference/performance.md has the current figures. Two machines were used: a busy one with AVX-512,
where the same run varied by up to twofold, and a quiet one with AVX2, where a frame cost about twice as much.

## What helped

**Not giving up the GIL.** The first full drill lost frames at 10% hits: the busiest lane could not pass 4,000 frames/s.
Its sending thread gave up the GIL 35 times for a block of 16 frames, once for each `sendall` and each hash, and each
time queued behind the thread that was rendering. Next to a busy thread, hashing 64 KiB took 1 microsecond and one byte
more took 400, because that is where xxhash lets go. With one `sendmsg` a block and small frames hashed in slices, p99
from capture to acknowledgement fell from 4.9 s to 0.3 s. The simulator's rendering was changed soon after, too.

**Reno in place of BBR** for frames: six loopback connections carried 2,600 to 3,100 frames/s of 8 MiB, against 1,850
to 2,100.

**Small socket buffers.** In overload at 2048 x 2048 on the quiet machine, three runs each:

| Edge nodes, with 3 threads each | Buffers | Acknowledged frames/s | CPU a frame, ms: edge + lane |
|---|---|---|---|
| 8 | 4 MiB | 545, 673, 723 | 12.5 + 7.6 |
| 8 | 4 MiB, woken only for 1 MiB (`SO_RCVLOWAT`) | 624, 684, 696 | 12.6 + 7.5 |
| **8** | **512 KiB** | 725, 737, 769 | 13.5 + 8.3 |
| 14 | 128 KiB | 861, 903, 939 | 16.0 + 10.1 |

The last row changes two things at once. 128 KiB was not adopted, because it would limit a connection on a real network.

## What did not

**Lending pages to the socket** (`vmsplice`) removes the sender's copy. With a process for each end it wins:
`journal/experiments/frame_transport.py` gave 2,620 to 2,640 frames/s, against 1,880 to 2,100 for small buffers and 1,310 to
1,400 under BBR. In the real edge, on the busy machine, it gave 690 and 830 frames/s against 880 and 880. It takes 16
calls a frame, each of which gives up the GIL, and it needs buffers kept alive after they are sent. It was taken out, but
would be worth another try in a sender that holds no GIL.

**Hashing in chunks while the bytes are in cache** was within the noise, and would move the checksum behind the payload.

**Larger limits for `malloc`** saved a tenth of a lane's CPU at 256 x 256, and nothing sure in frames a second.

## What is left

[frame-path.md](frame-path.md) takes up from here, and measures the bandwidth that is guessed at below.

At 2048 x 2048, more threads only raised the CPU time of each frame, with a quarter of the machine idle. That points to
memory bandwidth, though it was not measured directly: a frame is hashed, copied into the socket, copied out, hashed
again and then reduced against its calibration tables, and 8 MiB does not stay in a cache that many threads share. Of
the busy time, about 23% was the reducer's kernels, 18% the two copies, 13% Python, 12% waking threads and 10% hashing.
On one machine the lane's part counts too, which a real detector would do elsewhere.

At 256 x 256, lanes and edge nodes alone reached 26,000 to 34,000 frames/s with 8 nodes of 2 threads, and 32,000 to
39,000 with 14 nodes of one. There the kernels were a quarter of the busy time, Python a fifth and waking threads a
sixth. A receive loop and reducer that never return to Python between blocks would be the next thing to try.
