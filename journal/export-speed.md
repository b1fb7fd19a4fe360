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

`python -m benchmarks.export.files --data /dev/shm --seconds 8 --rate 2500`, on a quiet 32-core machine, old and new alternately. The times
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

`python -m benchmarks.export.export_shift`, with 2.0 million frames in batches of three real hits on four edge nodes. The cluster was stopped, so its
nodes count in the CPU. Old and new ran alternately on three cores of a very busy AMD EPYC, which also ran another benchmark. Steal was 3.1% at most.

| | 0.2.2 | CPU | Now | CPU |
|---|---|---|---|---|
| One epoch of 4,638 hits, no pixels | 27.0, 20.6, 20.1 s | 44, 37, 22 s | 8.6, 3.6, 3.4 s | 8.8, 5.1, 4.3 s |
| 1,200 hits with pixels, into memory | 77, 64, 72 s | 129, 123, 110 s | 22, 18, 30 s | 39, 31, 31 s |
| Audit | 64, 40, 53 s | 80, 58, 83 s | 30, 21, 25 s | 66, 46, 53 s |

The old time for pixels includes the reading of all rows, as in the first line. Sixteen tasks at once took 37 s for 1.2 million hits, but the machine had only
eight cores' worth to give them. Their CPU for a hit, 237 us, was about that of four tasks in the same minutes, 219 us.

## Start-up, and large hits again

All on four cores of a busy Zen 5, old and new alternately, with the nodes already served on the same cores.

| Change | By itself |
|---|---|
| Peak lines from a kernel, with the digits that `printf` gives | They had taken 0.35 s of the 2.3 s to the first stream of 4,638 hits |
| No threads for linear algebra, which only spun | With the line above: the first stream after 1.5, 1.6 and 1.6 s against 2.3 s three times, and 1.6 to 1.8 s of CPU against 2.9 to 3.1 |
| The three higher planes and the mask are coded as runs, from the places of their few bytes, and are never built. The noise is coded two bytes at a time | 6.7 ms a hit against 9.4. A mask has 37 kB against 59 |
| The noise's code is kept for the next frame whose rounded weights are the same | With the line above, 8.8 ms against 15.7 at a busier moment. We expected larger files, but a chunk shrank from 1.07 to 1.04 MB, since rare bytes now get longer codes |
| One compiled pass finds masked and escaped pixels, in place of three in numpy | 1,200 hits took 11.6 to 13.1 s of CPU against 14.5 to 16.8. Before all of these they took 22.1 to 22.7 s |
| A shorter switch interval for the GIL, or more threads than cores | Nothing |
| Groups of 12 MB in place of 4 | About 10%, within the noise. Not kept, since it triples the memory in flight |

A hit now takes about 5.4 ms to convert: 1.8 for the Huffman codes, 1.3 for Zstandard, and 0.6 for the runs. Writing takes 2 ms more, on one thread, so one
task cannot pass about 500 MB/s. Beyond that, run several. What is left of the start-up is imports: 0.6 s, and 0.3 s more when numba loads its first kernel.

## An export's corner cases

Moved from the manual, as it stood before release 0.5.0.

`export` reads from the running cluster, on any machine that has the cluster file and its credentials. If the cluster has
stopped and its data is on this machine, it starts the store, edge and archive nodes for as long as it needs them. That folder may be
full or read-only, and a store that is old or empty is completed from the witness.
If an edge node is then silent for 10 s, the hits beyond the last watermark that the others can vouch for are unplaced.

**Exit status 0 means that every hit that was acknowledged before the command began is in a file**, of the epochs that were asked for. It fails while
any edge node is silent, since that node may hold the only copy of a batch if another disk is old. If the node is gone for good, retire it, or add `--without NODE`. It also fails, with the count, if a hit, its lattices or a stored file
cannot be read from any node. Whatever else can be written is written first.

| File | Holds |
|---|---|
| `unplaced/run_0001_from_5000.cxi` | Hits that lie in no epoch, so that their setting is unknown and their `epoch` is -1: those beyond the watermark of a cluster that stopped while frames flowed, and those under numbers that went astray. A later export removes the file once its hits are all in their epochs' files |
| `unplaced/epoch_0008_of_327680_pixels.cxi` | Hits whose frames have another size than their epoch's geometry |

A transition's hits are marked by `header/int/transition = 1` in the stream and by `/entry_1/beamloop/transition` in the CXI file.
After a change of sample they may be of either sample, and were indexed with the earlier one's cell. If the detector moved, its readback
was silent or the geometry was changed, no one geometry fits them. Such a transition has no `.geom` and no stream, its `geometry_known` is
false, and `--no-pixels` leaves it out and says so. The same goes for unplaced hits, and for an epoch at an impossible distance. Epochs stored by 0.2 have no thresholds, mask or calibration to export.

The table and the report cover every epoch that has been exported into that folder. They are kept as they are if they count more frames or outcomes
of an epoch than its result does now, as after the loss of the store's disk. An open epoch is exported as far as it
has come. `--no-pixels` refuses to put a stream beside a CXI file that holds other hits.

An export reads only the records of its own epochs, one part at a time, on up to 16 cores. A part's peaks go through a file in `TMPDIR`,
and so does a copy of a stopped etcd member. A folder that holds an epoch of another past under the same number is refused.
Pixels come from the archive, unless the command runs on an edge machine. Records that 0.2 stored are read whole once, to
index them.

**To resume, run the same command again.** Each finished part leaves a receipt in the folder's `.progress`. It is written again only if
it has gained hits or lattices, if its geometry, its cell or the release has changed, or if one of its files is gone or has another size.
A file is replaced only by one with all its hits, which may not be found while nodes are away. That goes for a stream that was written without pixels too. Delete `.progress` to write everything anew.

Any scheduler that runs a command will do, such as Dask with `client.submit(subprocess.check_call, command, pure=False)` for each worker.
Each task takes the next free part. At the end it waits for the others and takes over from any that died, so a task that succeeds
vouches for the whole export. More tasks than parts gain nothing.

- The cluster must be running, or served.
- The file system must share `flock` between machines, as Lustre does with its `flock` option. Otherwise tasks repeat each other's
  work and may fail, but no file is mixed up.
