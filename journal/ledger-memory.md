# A ledger that keeps every frame, in bounded memory

## Problem

A shift is 432 million frames. At 48 bytes an entry that is 21 GB, and the ledger may use 2 GB and must restart in 10 s.

## Options

| Option | Judgement |
|---|---|
| Reduce a finished epoch to its counts and missing ranges, and admit only those frames later | The design's plan, not built. A second record of a frame that was already counted would be ignored, so the winner would depend on timing and a recount could differ. "What became of this frame?" would need a scan of the logs. An epoch with shed hits is not finished, and with an expensive indexer that is every epoch |
| Map one large file of entries | Not built. A page fault blocks the event loop for as long as the disk likes, and there is no instant at which the file is consistent |
| Keep entries in one-second pages, and spill them with the checkpoint | Chosen |

Asking for a page that is on disk returns nothing and queues a load, and every caller already had to cope with "not yet".
So a slow disk delays backfill and old queries, never the current epoch. A page is evicted only once a checkpoint holds it,
so there is one write path, and eviction never writes.

A checkpoint is only a cache. Whatever is wrong with it (a checksum, a missing file, another geometry, an epoch that the
map does not have, records that no edge node has heard of), the answer is the same: drop the state and read the logs.
That left no repair code to get wrong.

Pages are transposed byte by byte before zstd, since neighbouring entries differ in few bytes. The shift's checkpoint was
436 MB, one byte a frame. The benchmark's rows are more regular than real ones, with batches of 2,000 frames, so expect
more.

## Measured

`python -m benchmarks.ledger.ledger_shift`, on four cores of a busy machine, three restarts each:

| | 432 M rows, 1,400 epochs, 2% hits | 43 M rows, 140 epochs, 60% hits |
|---|---|---|
| Rows a second | 2.4 M | 0.54 M |
| Memory at each tenth | 554, 580, 604, 468, 601, 529, 582, 579, 539, 623 MB; peak 721 | 616 to 765 MB; peak 805 |
| The same, second run | 601, 606, 566, 554, 612, 559, 586, 567, 746, 691 MB; peak 779 | |
| Restart, to the first result | 2.0 to 2.6 s | 2.5 to 2.6 s |
| Queries on the oldest and newest epochs | 0.4 to 2.8 ms, 1.0 to 8.2 ms | |

The first version grew from 660 to 880 MB. glibc's own counts showed that bytes in use hardly grew, and free bytes within the heap did: what
is kept of each epoch lay scattered among pages and cached batches long freed.

| Step | First tenth | Last |
|---|---|---|
| Recent hits in one ring, and the summaries of finished epochs compressed | 598 MB | 776 MB |
| Also `malloc_trim` after each epoch | 467 MB | 676 MB |
| Also copying the compressed bytes | 554 MB | 623 MB |

The last was our mistake: `zstandard.compress` returns an object that keeps the room of the worst case, so compressing had saved nothing.
What still grows is each epoch's evidence, its published windows and the places of its pages. The swings come from feeding at 240 times real speed.

An epoch with unanswered hits keeps its summaries and its sample. With nothing indexed at all, a third of a shift went from 514 to 672 MB, and
restarted in 2.4 to 4.8 s.

A restart once took 11 s at 60% hits. Up to 1.3 million rows lay between checkpoints, and had to be screened again. A checkpoint is now taken
after 24 MB of pages, down from 64.

The design's figure of 10 million rows a second is for the fold alone. In a profile at 2% hits, screening and drawing
took two thirds of the time in the fold.

## One epoch of twelve hours

Nothing forces people to change a setting. With 864,000 slices in one open epoch, preparing a commit took 8 ms, of which 6
were the warnings, and copying the book for a checkpoint took 0.2 s. Warnings of a long epoch are now worked out once a
second, and checkpoints are spaced so that copying takes at most 0.5% of the time. The 0.2 s pause remains.
What the new verdicts did to such an epoch is in [long-epochs.md](long-epochs.md).

## With real batches, shed hits and the new verdicts

The benchmark now has batches of three hits from 16 writers, and can leave hits unanswered. Most of what grows goes with slices and epochs,
not frames, so a shift at 400 Hz shows it in a few minutes: `--rate 400 --hits 0.05 --rows 17280000 --answered 0.2`.

An epoch with shed hits kept its sample, at 600 bytes a slice. With an indexer that takes seconds, that is every epoch. Compressing the
tallies would still have grown, so it was not tried. Backfill goes oldest first, so only the next 300,000 hits need samples. The other epochs
*rest*: they keep what a finished epoch keeps, and are read again from their pages when their turn nears. The evidence of all of them is packed.

| One run each, busy | MB at each tenth of the shift |
|---|---|
| Before | 420, 559, 614, 714, 791, 844, 928, 1,000, 1,075, 1,146 |
| After | 434, 498, 544, 541, 480, 569, 547, 545, 580, 624 |

With every hit answered, the same shift took 366, 438, 459, 447, 443, 457, 425, 444, 474 and 450 MB.

One whole shift at 10 kHz, 432 million frames, took 661, 662, 657, 667, 705, 776, 706, 776, 773 and 794 MB, with a peak of 856, and 965 s of CPU.
That process had also compiled its kernels. Readings two seconds apart differed by 100 MB, but the rise is probably real, and its cause was not found.

That run showed the next thing that grew. Its settings all have the same yield, so the best one was compared with hundreds of others, once a
second. Packing had made that worse: 33% of the ledger's time, nearly half of it unpacking, and commits up to 1.3 s apart. Only 64 settings
now compete. The whole shift has not been run again since.

## What still grows in a whole shift

We walked the ledger's objects every 40 s of the benchmark, and read glibc's counts beside them. Most of the swing is pages in memory, 50 to 110 MB at a hundred times real speed.

| Live data, scaled to the end of a shift | MB | Now |
|---|---|---|
| The packed evidence of old epochs, in two reviews | 22 | Unchanged |
| Published windows and results | 10 | Unchanged. The store and each API process hold them too |
| The keys and places of pages, as small objects that also pin Python's arenas | 7 | Ranges, and one table for each epoch |
| Notes, squeezed slices, last assessments and the rest | About 15 | Unchanged |

| One run each, busy | MB at each tenth | Peak | After a restart |
|---|---|---|---|
| Before, with that walk in the process | 492, 572, 517, 582, 639, 554, 635, 612, 654, 677 | 748 | 470 |
| With those tables, one heap, and a trim every 10 s | 533, 465, 579, 568, 603, 604, 608, 539, 590, 632 | 690 | 397 |

The changes were not measured apart. Memory is not flat: about 4 MB of live data come each hour. Bounding that means keeping old evidence and windows on disk, and then every comparison
and every commit would have to wait for loads. We did not build it.

Reading the agent, the store and the API again showed no periodic work that grows. A takeover scans the whole map and all results once, and restoring a store reads every pledge.
