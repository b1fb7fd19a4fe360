# Where a hit's processor time goes

## The problem

256 x 256 at 60% hits and 10 kHz needed about 17 cores. A hit's pixels were hashed 13 times on their way to the archive, and second copies and the archive's TLS
ran on the loop that acknowledges frames. The aim was half the processor time. It was missed: the whole drill now takes about three quarters.

All figures here are from a shared AMD EPYC machine with a load of 30 to 65 on 32 cores, where one program's processor time varied by a factor of two.

## The profile came first, and the guess was wrong

`benchmarks/pipeline_cpu.py`, with `perf`, before any change, in cores:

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

`benchmarks/storage_cpu.py --edges 2 --batch-bytes 2000000 --seconds 3`, with TLS, the variants in turn. The second row from the bottom has only the run that is sure to be of that variant.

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
