# Parity in place of a race with the scrub

## The problem

In the archive drill, bits are flipped on one node and the other is wiped later, when the edge has trimmed its copies. It lost 403
acknowledged frames in one run and 16 in another, both on overloaded machines. The scrub had twice been made faster, to 60% of the time,
on the inference that it had not come round.

Those records were gone, so the drill was repeated on two overloaded cores. With 45 s between the faults it lost nothing, even with the slower
scrub: these disks held 1 GB at most, and all ten flips were found within 12 s. With 4 s between them (`benchmarks/faults/repair_drills.py archive`)
it lost 92 frames, and the record showed why:

- The scrub had found two of the ten flips when the other node was wiped, and found the rest 3 to 9 s after.
- The lost frames were the hits of five batches. All five lay on the surviving node with a failing checksum, and at the edge without pixels.

So the inference was right in kind: whatever is unnoticed at the moment of the wipe is lost, and one bit costs a whole batch. The time to notice grows
with the disk, to weeks in a real archive. The edge has the same window.

## Options

| Option | Space | Trouble |
|---|---|---|
| A still faster scrub | 0 | The window stays, and the scrub already took 60% of the time |
| A third copy, or trimming later | 50% | The edge has no room for it |
| A checksum for each frame's pixels | Under 0.1% | A flip still loses a frame, and a flip in a table all of them |
| Trying every bit against the batch's checksum | 0 | Four million hashes of 500 KB for one flip. No use for a sector |
| Parity in each batch, made once and carried along | 2% | Small batches fit in one sector, parity and all. It changes the stored and wire formats |
| Reed-Solomon from a library | 2% | It mends erasures, so it needs the page checksums as well, and a new native dependency on the write path |
| **A checksum for each page and the XOR of interleaved pages, in a file beside the segment** | 1.8% | Two bad sectors in one of 256 groups are too many |

Only the last was built. The segment's format does not change, so old folders open as they are, and the scrub gives them parity.

## Details that mattered

**XOR alone is too weak for the drill.** Ten flips in one segment put two in one group 16% of the time. But the XOR of a group shows exactly which
bits are wrong, and the page checksums show which pages, so the few ways to deal the bits out can simply be tried. In a full segment,
1,000 flips were mended in 0.1 s and 3,000 in 0.2 s; 10,000 were not all mended. The number of guesses is capped, since they hold the GIL.

**The parity gets flips too.** It is never trusted: what it gives must pass the batch's checksums. A page checksum matches if it is off by
two bits or fewer, and the one length in the header is stored three times. Indexes need nothing, since a scan replaces them, and the scan mends.

**It is made from memory, not from the file.** Reading a closed segment back would have been simpler, and off the write path. But the open segment would
have had no parity, and at a low rate that is all the data. A flip before the reading would have been sealed in.

**A bad sector is not a bad disk.** A failed read used to take the whole file out of use, only for its index to be read again half a second later.
Now the file is read around its bad pages.

**A failed read proves nothing.** The first version took a page that failed twice, on a disk that answered before and after, for a bad sector. Batches
beyond parity were then left out of the new file, and the old one was removed. That was judged to need a rare fault, and the judgement was wrong: in a review, with
three reads in ten failing at random for a minute, a node deleted up to 284 of 1,000 intact frames. Now a batch is given up only if the file and its parity were
read without error. Otherwise it is just not reported, and its file stays and is tried again, until the batch has been read or has come back from a peer.

A batch that cannot be mended is still dropped whole. Saving its undamaged frames would need a checksum for each, and a new kind of partial batch in
every set of ids, for a case that needs both heavy damage and the loss of the other copy.

## Cost

Parity takes 0.10 to 0.15 ms of processor time a megabyte, about 5% of the storage path. Bytes gather in a stripe of 1 MiB, so that the GIL is given up
once for each. In return the scrub fell to 1% of the time at the edge and 5% in the archive.

`benchmarks/storage/storage_cpu.py --seconds 10` on four cores of a busy machine, disks in memory, old and new in turn. Processor time for each batch, in ms, over all nodes of a site:

| Batch | Edge, before | Edge, after | Archive, before | Archive, after |
|---|---|---|---|---|
| 450 KB | 4.05, 4.00, 4.54 | 3.79, 4.09, 4.38 | 2.49, 2.51, 2.71 | 1.93, 2.11, 2.09 |
| 1.5 MB | 7.56, 8.09, 6.87 | 7.76, 8.18, 7.95 | 6.64, 6.92, 6.15 | 5.25, 5.20, 5.13 |

The archive gained a fifth. At the edge, fewer system calls and copies pay for the parity of small batches, but not quite for that of large ones: its scrub
had already been gentle on archived data. The profile is flat. About half is the kernel, copying, finding pages and waking threads, and a node at a quarter of the
full rate holds the GIL for about 15% of the time.

## Result

`benchmarks/faults/repair_drills.py archive --rate 1500 --first-s 60 --workers 2`, confined to two cores, old and new in turn. Of 124,500 acknowledged frames:

| | Lost, with seeds 1, 2 and 3 |
|---|---|
| Scrub for 60% of the time | 92, 61, 95 |
| **Parity, and a scrub for 5%** | 0, 0, 0 |

`tests/storage/test_mending.py` does the same at both sites with no scrub at all, for flipped bits and for bad sectors.
