# Where a hit's processor time goes

## The problem

256 x 256 at 60% hits and 10 kHz needed about 17 cores. A hit's pixels were hashed 13 times on their way to the archive, and second copies and the archive's TLS
ran on the loop that acknowledges frames. The aim was half the processor time. It was missed: the whole drill takes 64%. The aim for large frames, 40% of the
reducer's rate at 60% hits, was missed too, at 30%.

Unless a section says otherwise, the figures are from a shared AMD EPYC machine with a load of 30 to 65 on 32 cores, where one program's processor time varied by a factor of two.

## The profile came first, and the guess was wrong

`benchmarks/system/pipeline_cpu.py`, with `perf`, before any change, in cores:

| Role | Cores | Of which |
|---|---|---|
| Workers | 6.8 | About 2 in the compiled indexer; the rest was Python, and waking threads |
| Edge nodes | 4.5 | 1.7 reducing and compressing, 1.2 in the kernel, **0.1 hashing** |
| Simulated detector and lanes | 2.1 | |
| Brokers, ledgers, archive | 1.0 each | The archive hashed for 0.05 |

So hashing was under 2% of the whole, and indexing was the largest part.

## Indexing

| Change | Effect |
|---|---|
| One compiled call for a hit, and no thread for a worker with one slot | Workers fell from 68 to 42 s in a drill of 10 s, one run each. All of 660 made-up lists gave the same crystals |
| A fit is given up when its evidence is still far below zero after two, three or four rounds | Not measurable alone in the noise. All 2,390 hits of a drill kept their crystal, and the benchmark's counts did not change |
| Answers that no verdict waits for gather for 12 ms in place of 3 | Not measured alone |

In a tight loop on clean patterns, the single call gained only a tenth, 75 against 83 microseconds. The gain is on hits that fail, which go through every effort and take 1 ms, and in
the worker, where the caches are cold. A third of the simulated hits cannot be indexed, and they take 85% of the indexer's time. The largest part of that is the finer searches, which are what find weak
patterns, so they were left alone. The limits for giving up come from 14,700 accepted fits of crystals, real and made up: the lowest evidence among them after two, three and four
rounds was -9, -3 and 2.

## Each check once

A packet of batches had a checksum of its own, on top of those in the batches, and a partner never looked at the batch's pixel checksum. Now the packet's checksum leaves out such a payload,
and the receiver checks the batches. That is stronger, since it also sees damage in the sender's memory. What is left: the lane and the edge node each hash the lane's packet, the batch's checksum
is taken, and it is checked by the partner, by the read from the edge's disk, and by each archive node. That is seven passes in place of eleven, besides the page checksums of parity on four disks.
The check after the read was kept, because it is what finds and mends damage on that disk.

## Which bytes leave the loop

`benchmarks/storage/storage_cpu.py --edges 2 --batch-bytes 2000000 --seconds 3`, with TLS, the variants in turn. The second row from the bottom has only the run that is sure to be of that variant.

| On another thread | A save, median and p99 in ms | Edge loops, ms a batch | Edge processes, ms a batch |
|---|---|---|---|
| Nothing, release 0.2.2 | 36 and 108; 26 and 154; 36 and 133 | 10.5, 9.6, 10.5 | 20.5, 18.7, 20.8 |
| Nothing, each check once | 34 and 137; 12 and 96; 35 and 111 | 10.0, 7.6, 10.3 | 19.1, 15.1, 19.9 |
| The archive's pull, and second copies on a further thread | 70 and 296 | 5.5 | 23.1 |
| **The archive's pull** | 24 and 76; 8 and 28; 24 and 91 | 7.3, 5.2, 6.9 | 20.5, 14.7, 21.4 |

Moving second copies too freed the loop most, but made saves slowest, as it had in two earlier rounds with larger batches (54 against 31 ms, and 83 against 46). Our reading is that a frame then waits for the GIL at four more
changes of thread, behind a TLS thread that takes it for every 16 KiB. That variant is `bulk=True` on the callers in `storage/peers.py`, with a thread of its own. Parity already ran on the disk's thread.

A process of its own for the archive's pull would escape the GIL, and could have a low priority. It was not built. A thread cannot: one of low priority that is
preempted while it holds the GIL stops the loop too. The storage path's total did not fall. Its profile is flat, with a fifth in waking threads and a seventh in the file system. Reusing freed buffers showed no gain beyond the noise.

## Fresh frames first

The scrub and the repair of archived batches already rested longer on a slow node. The archive backed off only when its probes were late, and readers not at all. Refusing them was considered and dropped: export gives up
a node that refuses, and backfill would ask its partner. A delay of 0.1 s is below the time at which either turns elsewhere, and both have few calls under way. The archive is told in the answer to its poll, so that it
also saves its own work. It goes on at full speed once half of the edge's disk cannot be trimmed, since a full disk would cost every frame. This was tested in virtual time only; its effect on an overloaded machine was not measured by itself.

## A large hit, and its floor

A hit of 2048 x 2048 is 1.15 MB once it is compressed. Each step was timed alone or read from `perf`, on busy Zen 5 cores. The floor is what the kernel and the libraries take for the bytes.

| Step | ms each time | Times | ms a hit |
|---|---|---|---|
| The simulator copies a background and draws the spots | 0.8 | 1 | 0.8 |
| Finding peaks, with the blanks' share; packing; Zstandard | 1.5; 0.7; 1.9 | 1 | 4.1 |
| A TCP connection, both ends: lane, partner, to and from the emulated link, the archive's partner | 0.45 | 5 | 2.3 |
| Writing to a file in memory, which allocates and clears its pages | 0.45 | 4 | 1.8 |
| Parity: a copy, page checksums and XOR | 0.1 | 4 | 0.4 |
| Checksums: two for the lane's packet, the batch's, the partner's, after the read, and on each archive node | 0.04 | 7 | 0.3 |
| Other copies: joining the blobs, leaving the receive buffer, reading for the archive | 0.1 | 3 | 0.3 |
| TLS, both ends, which this drill leaves out | 0.7 | 0 | |

That is 10 ms, of which the reducer alone is 4.1. So even with no Python and no other role, the pipeline could reach only 41% of the reducer's rate while the archive keeps up, and 56% while it waits.
At 150 hits a second, the edge nodes took 5.4 ms a hit and the archive 4.2, where their floors are about 2.3 and 2.0. The rest is Python and waking threads, spread over hundreds of functions, and most of it is paid for each batch.

On 32 Zen 3 cores, 6 to 8 stayed idle whatever was offered, as [frame-loops.md](frame-loops.md) has seen before. The edge nodes took about 7 cores at every rate from 930 to 1,490 frames/s, of which `perf` accounted
for only 4. We did not find the cause of either.

| Tried | Effect by itself | Kept |
|---|---|---|
| The emulated link reads into one buffer and sends from it, in place of streams | In a profile, copies and page faults fell from a quarter of its time to nothing. The drill of small frames: 4.2 s to 3.4, together with a cheaper read of the rig's conditions | Yes |
| The catalog adds each batch to its groups, in place of merging sets | It was 14% of an edge node's loop under `cProfile`. No gain showed in the whole drill | Yes |
| The GIL changes hands after 1 ms in place of 5 | Zen 3, `storage_cpu.py` with batches of 2.5 MB, in turn: a save's p99 was 62, 44 and 53 ms, against 87, 88 and 62. Processor time rose by up to 6% | Yes |
| Lending a second copy's pages to the socket | Sending took 0.21 and 0.22 ms a megabyte, against 0.28 and 0.27. A buffer that is freed too soon would raise a false alarm | No |
| Reno in place of BBR; fixed socket buffers | 0.21 to 0.26, and 0.31 | No |
| Second copies on the other thread, again | The loops took a third less, but a save's median was 30, 57 and 46 ms, against 30, 13 and 27 | No |
| Parity straight from large parts, with no stripe | 0.09 to 0.12 ms a megabyte, against 0.08 to 0.10 | No |
| Writing all of the machine's memory once beforehand | A virtual machine's first touch of a page costs 2.3 ms a megabyte, against 0.4. We took that for the main cause, but it only raised the frames saved from 71 to 79% | Done before the Zen 3 figures |

Two larger steps were not built. A Huffman coder of our own might save 1 ms a hit, and a simulator that undoes its spots in place of copying a background 0.7 ms.

## Hits that fail

Microseconds for a simulated hit with no lattice, in a tight loop on a busy Zen 5. AVX2 is the same machine with the kernels compiled for Zen 3.

| Change | AVX-512 | AVX2 | Kept |
|---|---|---|---|
| Opposite points of a ring share their products, and the search allocates nothing | 722 to 564 | 1,342 to 1,065 | Yes |
| Polishing 16 points at a time | | 1,065 to 1,014 | Yes |
| 16 starts for the second and third vector in place of 32, and four steps in place of five | | A tenth less | Yes |
| All of these and one compiled call for a hit, three runs in turn | 839 to 951, then 586 to 609 | 1,332 to 1,386, then 897 to 982 | |
| A list of up to 80 peaks skips the middle effort | 578 to 486 | 1,014 to 825 | No: weak patterns that do index took 50 to 100% longer |
| Three steps of polishing | | 2% less than four | No: it lost a CPV frame |
| One second vector; a coarser last grid | | | No: they lost 2% of the weak patterns |
| Wider loops for the fit's moments | No gain | | No |

The real frames' counts did not change. Of 4,000 fresh patterns with 8 to 19 true peaks and one to 2.5 times as many spurious ones, 3,497 were right, against 3,500 before. A clean hit fell from 70 to 60.
The scan now does about 70 points times peaks a nanosecond, which is near what four vector units allow, so further gains must come from fewer trial points. On Zen 3 the drill's workers fell from 73 to 54 s
with the first row and the single call, one run each, and to 50 s with the rest.

## Stalls in upkeep

The archive's stalls of 22 to 36 ms were due to the busy machine: at a lower load they were 11 to 13 ms. Those of an edge node that trims at full speed are ours. The shorter turn at the GIL did not remove
them: 13, 23 and 10 ms, against 11, 22 and 20. Timing the garbage collector then showed full collections of 11 to 35 ms, begun by the thread that rewrites. [archive-at-scale.md](archive-at-scale.md#full-collections-on-an-edge-node-that-trims) has what shortened them. Higher thresholds would make them rarer
and no shorter, and would let cycles hold on to pixels for longer.
