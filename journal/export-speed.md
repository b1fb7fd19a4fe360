# Exporting as fast as hits were taken

## The problem

A minute at 10 kHz and 60% hits is 360,000 hits, and export wrote about 440 a second on an idle 32-core machine: 14 minutes for one minute of
beam. More cores did not help. A hit of 256 x 256 cost 1.9 ms of CPU, about a third of it in one interpreter.

## Deflate

CXI files use only HDF5's own filters, so that no reader needs a plug-in. That fixes the format as shuffle and deflate, but not the
library. For the shuffled counts of one frame, 256 KiB:

| Deflate | CPU, us | Bytes |
|---|---|---|
| zlib, run lengths only (before) | 720 | 20,600 |
| zlib-ng, run lengths only | 390 | 20,600 |
| zlib-ng, level 1 | 250 | 40,500 |
| libdeflate, level 1 | 720 | 24,400 |
| **ISA-L, level 1** | 170 | 25,500 |

We took the quickest, and pay with files that are 24% larger. The mask hardly ever changes between hits, so its chunk is used again.

## Processes, not threads

Threads deflated in parallel, but the stream's text is made under the GIL, and every short numpy call on another thread then waits
for it. Now a group of hits goes to a helper process, which returns finished bytes, and the main process only fetches and writes.
A small export stays in one process, since starting the helpers takes half a second. The stream is the same as before, byte for byte.

## A wrong guess

The first timing of the new code was hardly better: 10.8 s against 14.8 s. The profile showed the export idle. The edge nodes that it
had woken were compiling a reducer, for frames that would never come, and were stopped before they could cache it, every time. They
now serve only their logs.

## Measurements

`python -m benchmarks.files --data /dev/shm --seconds 8 --rate 2500`, on a quiet 32-core machine, old and new alternately. The times
are of the whole command on a stopped cluster, of which waking it and starting take about 2 s.

| | Before | After |
|---|---|---|
| Export of 12,000 hits | 26.8, 28.2, 27.0 s | 5.7, 5.5, 5.8 s |
| Without pixels | 9.7, 12.1, 9.4 s | 3.5, 3.6, 3.9 s |
| Replay of 4,096 frames | 8.2, 8.0, 8.6 s | 6.4, 6.3, 6.7 s |
| Replay of three 6-megapixel CBF files | 7.2, 5.7, 7.4 s | 3.8, 4.0, 4.3 s |

So export is still slower than the beam at its peak. It asks for one batch at a time, and one process receives and writes every byte.

Of a replay's time, 3 s were spent in stopping. A broker whose ledger stopped in the same instant lost its own cancellation: a task
group that is cancelled while a child fails raises only the failure, and the retry loop swallowed that. It hung until its alarm.

## A whole shift

The export above still read every row of the shift and kept a hundred bytes for each hit, in one process. With the
[frame index](frame-index.md), an epoch is cut into parts of a million frames, and each is found, written and forgotten by itself.

| Question | Chosen | Instead of |
|---|---|---|
| One file for a long epoch? | A file for each part | A virtual dataset over the parts. The stream's event numbers would depend on all earlier parts, so one process would rewrite it at the end |
| Who takes which part? | Whoever gets its `flock` first | Task `i` of `n`. Steady epochs and transitions alternate, hit rates differ thirtyfold, and tasks that start at different times see different maps |
| When is a part done? | Its receipt is as new as the published counts, or a digest of its hits is unchanged | The epoch being final. A shift with shed hits would then never resume |
| Peaks | Kept in a temporary file while the hits are found | A second fetch for every batch of three hits |

The alternatives were reasoned about, not built. Only whole epochs have published counts, so when one is short all its parts are looked for again.

### Large frames

Of 32 ms for a hit of 2048 x 2048, ISA-L spent 11 on the lowest byte of the counts, searching photon noise for repeats. zlib's Huffman-only
mode gave 1.01 MB for that plane against 1.32, but took 40 ms. One block of Huffman codes from a compiled loop takes under 3 ms, and ISA-L
still does the other three planes, which are nearly all zeros. Six frames took 96 and 99 ms of CPU against 212 and 250, and a chunk has 1.07 MB
against 1.34. That work needs no GIL, so large hits go to threads, and are no longer copied to a process and back.

Starting the write-back early with `posix_fadvise` showed no gain above the noise (19.0, 17.8 and 10.7 s, against one run of 17.2), and was taken out.

### Audit

Parts of 250,000 frames go to processes. The second copy of a batch is read and checked, but counted again only if the two readings differ. At
first that saved almost no CPU, 78 and 88 s against 90: with five frames to a batch, the time went into making objects for each batch. Replies
are now parsed in one loop. The nodes still pay that cost, and are now more than half of the total.

### Measurements

`python -m benchmarks.export_shift`, with 2.0 million frames in batches of three real hits on four edge nodes. The cluster was stopped, so its
nodes count in the CPU. Old and new ran alternately on three cores of a very busy AMD EPYC, which also ran another benchmark. Steal was 3.1% at most.

| | 0.2.2 | CPU | Now | CPU |
|---|---|---|---|---|
| One epoch of 4,638 hits, no pixels | 27.0, 20.6, 20.1 s | 44, 37, 22 s | 8.6, 3.6, 3.4 s | 8.8, 5.1, 4.3 s |
| 1,200 hits with pixels, into memory | 77, 64, 72 s | 129, 123, 110 s | 22, 18, 30 s | 39, 31, 31 s |
| Audit | 64, 40, 53 s | 80, 58, 83 s | 30, 21, 25 s | 66, 46, 53 s |

The old time for pixels includes the reading of all rows, as in the first line. Sixteen tasks at once took 37 s for 1.2 million hits, but the machine had only
eight cores' worth to give them. Their CPU for a hit, 237 us, was about that of four tasks in the same minutes, 219 us.
