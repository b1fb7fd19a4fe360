# What the pipeline adds to the reducer, at 2% hits

This takes up from [frames-in-place.md](frames-in-place.md). On 32 Zen 5 cores the reducer alone did 31,197 frames/s of 2048 x 2048. Offered 70% of that,
the pipeline saved 61%, with 2.5 cores idle. The lanes took 20.2 cores, the edge nodes 5.9 and the other roles 3.7.

## The roofline

31,197 frames/s are 262 GB/s, and plain reading reaches 290 on such a machine ([frame-path.md](frame-path.md)). So on all cores the reducer is at 90% of what
memory gives. A frame takes it 1.03 ms there, and 0.54 ms on one core of a quiet machine. At 70% the lanes need 22.4 cores for the reducer, which leaves 9.6 for all else.

| Part of a blank frame, on one busy Zen 5 core | Microseconds |
|---|---|
| The scan of every pixel | 480 |
| Gathering the background's sample | 94 |
| The rest of the background, and measuring the candidates | About 30 |

Copying the sample's 2,900 cache lines with vector loads, and picking from that copy, took the gathering from 118 to 82 microseconds. The whole reducer gained 0 to 4% side by
side on one core, and nothing on small frames, so it was not kept.

## Where the rest goes

From `perf` and py-spy, on four Zen 5 cores of a busy machine with two edge nodes, and from timing the steps of a block.

| Cost | Size | What it is |
|---|---|---|
| A lane's Python, for a block of 16 frames | 0.85 ms on the reducing thread and about 0.5 ms on the event loop, beside 13.4 ms in kernels | No step is over a quarter of it. The simulator is a fifth |
| An edge node at 900 frames/s | 0.33 cores | 54% is Python, and 31% the kernel, about half of that in waking threads. Copies and hashes are under a tenth |

We had guessed that the edge nodes' 0.3 ms a frame were a cost of frames. They are mostly a cost of batches, about 4 ms for each 15 ms period, which eight nodes pay whatever
the rate, and for the rest a cost of hits.

A lane's Python is only a tenth of its CPU time, but it is serial. The frames lost on Zen 5 fit the two busiest lanes stopping at 190 blocks a second each. On Zen 3, four
lanes of 14 threads lost 3.4% with 8 cores idle, which fits 180 a second for the busiest. Both are inferred from totals. A block cannot hold more than 16 such frames, so the cure is
more processes: a drill can now have several lanes for each edge node, and the benchmark has sixteen, one for each of the design's edge nodes.

With sixteen lanes, Zen 3 held 70% in two runs of three, and failed in the one where the host withheld 7.4 cores ([figures](measurements.md#the-whole-pipeline-on-one-machine)).
Eight lanes were not run beside them, and storage had become cheaper too, so the gain of the lanes alone is not known. Zen 5 was not measured again.

## What was changed or tried

| Change | Result |
|---|---|
| Reducing threads are `SCHED_BATCH`, so that they do not displace the thread that woke them while it holds the GIL | Kept. With a slice of 5 ms too, which was not kept, the viewers' p99 in steady seconds was 64 to 94 ms against 68 to 89. One run each, so no gain is shown |
| They are `SCHED_IDLE`, so that every other role goes first | Far worse: 6% of the frames were lost, and the viewers' median rose from 53 to 346 ms. Presumably such a thread loses its core while it holds the GIL |
| Packets of up to 64 KiB go straight into the socket | Kept. Waking the sending thread and hearing back took a tenth of the samples in which the lane held the GIL. Not timed by itself |
| The simulator offers a block as soon as it is full | Kept. It had waited up to 12 ms for a tick. This gain is the simulator's. Not timed by itself |

## From capture to viewer

| Stage | Typical, ms | At worst, ms | To shorten it |
|---|---|---|---|
| The sender fills a block | 2 | 12 | |
| One thread reduces its 16 frames | 17 on Zen 5, 38 on Zen 3 | 6 or 12 more for each hit, and any wait for a thread | Blocks of 8 would cost about 1.5 cores |
| The edge node's next batch | 8 | 15 | Half the period would cost about 2 cores on eight nodes |
| Two syncs | 4 | 15 | |
| The pause between deliveries to the ledger, with eight nodes | 2 | 8 | |
| The next watermark and its commit | 14 | 27 | Twice as many would cost about half a core |
| Store, API and viewer | 4 | 8 | |

The waits are worked out from the periods, and the rest is estimated. They add up to 51 ms on Zen 5 and 72 on Zen 3. On four Zen 5 cores with blocks of 4, the measured median was 30 ms to the
acknowledgement and 50 ms to the viewer. Each remedy takes cores that the rate needs, so none was applied. In the first two seconds of a drill the delay was up to 400 ms there,
while memory was first touched and the ledgers' indexers started. That sets the p99 of a short drill.

## After tags, advice and the archive's census

Three alternating runs on Zen 3, before and after those features, with 2048 x 2048 offered at 9,000 frames/s: 7,946, 7,877 and 7,214 were saved a second before, and 7,971, 7,675 and 7,668 after.
Only about one core was idle, so with sixteen lanes the limit is the processors and no longer a lane's Python. At 256 x 256 and 60% hits the drill took 136, 132 and 141 processor seconds before,
and 144, 142 and 145 after. Which role grew was not recorded.

Zen 5 with sixteen lanes saved 99.0% of 70% of the reducer's rate, with 0.9 cores idle. The reducer alone did only 20,778 frames/s in that hour, against 31,197 earlier on the same machine.
