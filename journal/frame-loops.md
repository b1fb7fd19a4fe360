# Fewer passes over a frame, and fewer threads to pass it through

This takes up from [frame-path.md](frame-path.md). Three rows were missed: 4,000 frames/s of 2048 x 2048 on one machine, 625 on each of
16 small machines, and 250 ms from capture to viewer at 10 kHz of 256 x 256 with 60% hits.

## Two kinds of machine

The earlier figures disagreed with each other until we looked at the processors. Virtual machines that are all called "AMD EPYC" come
as Zen 5 with AVX-512 and as Zen 3 with AVX2. On 10 busy Zen 5 cores the released code held 1,500 frames/s of 2048 x 2048, at 5 ms of
CPU a frame. On 32 quiet Zen 3 cores it saved about 1,400, at over 20 ms. So each figure here names its processor.

## Where the time went

One edge node and its lane on Zen 5, 2048 x 2048, 2% hits, in ms of CPU a frame, from `perf`. One run each, on a busy machine, at 400
frames/s before and 860 after.

| | Before | After | What changed |
|---|---|---|---|
| The reducer's kernels | 1.12 | 0.72 | The scan works in 16-bit lanes ([peak-finding.md](peak-finding.md)) |
| Copying from the socket | 0.45 | 0.60 | Nothing; it is slower at the higher rate |
| The edge's checksum | 0.26 | 0.15 | Taken chunk by chunk, from the core's own cache |
| The lane's checksum | 0.29 | 0 | Taken once for each frame of the pool |
| The rest of the kernel: TCP, lent pages, waking threads | 1.54 | 1.21 | Two threads fewer in a block's path |
| Python and the rest | 0.99 | 0.66 | The same, and one call for each packet |

**One compiled loop for each packet** (`net/pumps.py`). Hashing in chunks had been dismissed twice: it seemed to need the checksum in a
trailer, and each chunk would wait for the GIL. Neither is so. The receiver can hash as the bytes come and compare at the end, and numba
can call `recv` and the xxhash library's own C functions. The price is that we rely on that library exporting them, which
`tests/net/test_wire.py` would notice.

**The light direction has no thread.** A connection had a reader and a writer at each end, and an answer of 50 bytes woke two of them.
On these machines a wake-up leaves the guest. Now the edge's event loop writes answers straight into the socket, and the lane's reads them.

**Checksums in advance.** XXH3 cannot be joined from parts, so wire version 2 hashes the hashes of each MiB. Only a sender that has them
ready uses it. That is the simulated lane, for blank frames; the saving is the simulator's, and a real lane that is handed new
pixels still pays 0.3 ms for each frame. The edge does the same work for both versions.

**Warm memory.** At 60% hits a lane spent 28% of its time having fresh pages cleared, one frame's worth for each hit. Telling `malloc` to
keep them took a lane from 2.5 to 1.8 or 1.9 ms a frame. The same setting did nothing measurable for edge nodes, so they do not have it.
Their connections now share receive buffers, so that the spare ones to other nodes hold none.

## What it gave

"Before" is the release. "After" also has the quicker reducer and storage that came with it, so not all of the gain is the transport's.

| Load | Machine | Before | After |
|---|---|---|---|
| Whole pipeline, 2,000 frames/s of 2048 x 2048, 2% hits, 2 edge nodes, 20 s, alternately | 10 busy Zen 5 cores | Saved 88 and 85%; a third run did not start | Held 3 of 3, on 8.1 to 8.3 cores |
| Four edge machines, each with its lane, 1,875 frames/s each, 20 s, one run | 8 Zen 5 cores each | Saved 83% | Held, though its slowest frames waited 3 s |
| The same at 625 each | | 37 to 41% of the CPU | 27 to 34% |
| Whole pipeline, 10 kHz of 256 x 256, 60% hits, 50 viewers, 20 s, alternately | 32 Zen 3 cores | p99 1,871, 2,091 and 285 ms; the first two lost a tenth of the frames | 134, 430 and 124 ms; all held |
| Whole pipeline, 625 frames/s of 2048 x 2048, 60% hits, 8 edge nodes, 30 s, alternately | The same | Held 2 of 3; p99 4,975, 477 and 581 ms | Held 3 of 3; 429, 417 and 417 ms |
| Two edge nodes and their lanes alone, overloaded with 256 x 256 at 60% hits, alternately | The same | 12,400 to 15,500 frames/s | 19,100 to 19,800 |

The host took CPU away during the runs that gave 1,871, 2,091, 430, 4,975 and 429 ms: the machine's cores waited for 25 to 85 s in all, against
under 4 s in the others. With only the compiled loops in place, 32 Zen 3 cores that were offered 4,000 frames/s of 2048 x 2048 for 10 s saved
62 to 65% of them, against 51 to 60%, with no CPU left idle. The final code was not run there, but it is not twice as quick again.

**A wrong guess.** Drills gave each edge node two threads at 10 kHz of 256 x 256, and we took that for the ceiling of 3,300 frames/s that
[fault-matrix.md](fault-matrix.md) found. They now get five. But edge nodes alone pass the same rate with two as with five, before and after.
The limit of one process is the GIL: at saturation it is held 56% of the time, and five threads each run for 41%. No one holder has
more than an eighth of that: joining compressed frames, hashing batches, parity, hot pixels and socket writes. More edge nodes on a
machine are the way past it.

## The first second

At 4,000 frames/s on 32 Zen 5 cores, acknowledgements took 50 ms, except in the first second, when they took 0.8 to 0.95 s. That was the whole
p99, and it failed one 30 s run of three on freshness. We suspected the reducer's scratch space as much as the receive buffers. A profile of
that second had a fifth of all CPU clearing pages under `recv`, 3 GB of them: fresh pages made a backlog, the backlog brought in every
connection and stand-in, and each took another fresh buffer. An edge node now touches two buffers for each thread before it listens. The worst
acknowledgement of the first second fell to 0.07 to 0.09 s in three runs. It costs up to 64 MiB a thread.

## What did not help

A throwaway C program gave the floor for the transport: 10 connections on 10 busy Zen 5 cores, one second each.

| Sender | Receiver | CPU a frame, ms |
|---|---|---|
| Lends | Hashes each frame afterwards | 1.62 |
| Lends | Hashes chunks of 128, 256, 512 KiB | 1.47, 1.37, **1.33** |
| Lends | Does not hash | 1.30 |
| Lends | Chunks of 512 KiB, woken only for a whole one (`SO_RCVLOWAT`) | 1.37 |
| Lends, both ends pinned to one core | Chunks of 256 KiB | 1.40 |
| Copies; the same, pinned and with small sockets | Chunks of 256 KiB | 2.33; 1.89 |

| Idea | Result |
|---|---|
| One frame at a time in one buffer, to stay in the shared cache | In the C program, with a second pass for the reducer, 1.1 to 1.5 ms against 1.5 to 2.1 for a buffer of four frames. In the pipeline the copy and the kernels were only 5% quicker, and blocks of one frame cost 3.9 ms against 3.3 in all. Between two frames, the rest of the work empties the cache |
| Pinning the threads | Saturated machines of 8 cores stay a fifth idle, on every core alike, with 10 to 19 threads runnable. Pinned, they were 23 and 26% idle, beside 18 and 19%, and fell further behind. `SCHED_BATCH` and sockets of 4 MiB changed nothing. Those kernels pack tasks onto few cores (`sched_vcpu_pack`), but Zen 3 machines of 32 cores did reach 97% busy, so the cause is still not known |
| More threads than cores | Four machines of 8 cores, offered 2,125 frames/s each: with 6 or 10 threads every frame was saved, and the less loaded lanes waited 0.15 s against 0.55. With 20, 15% were not saved twice and up to half of the CPU was idle. That was one run, and we did not find its mechanism |
| A leaner way to hand work to a thread | A queue and `call_soon_threadsafe` took 70 microseconds a call, and the standard executor 74 |
| TCP's zero-copy receive | Not built. It maps only whole pages that belong to no mapping, and lent pages belong to the lane's |
