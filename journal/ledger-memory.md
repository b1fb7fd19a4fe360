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

`python benchmarks/ledger_shift.py`, on three 8-core machines, three restarts each:

| | 432 M rows, 1,400 epochs, 2% hits | 43 M rows, 140 epochs, 60% hits |
|---|---|---|
| Rows a second | 2.3 to 2.5 M | 0.26 to 0.28 M |
| Memory | 660 MB after a tenth, 865 to 881 MB at the end | 801 MB at most |
| Restart, to the first result | 3.4 to 4.5 s | 2.9 to 7.8 s, and once 11.2 s |
| Queries on the oldest and newest epochs | 0.3 to 3.3 ms, 0.3 to 7.8 ms | |

Memory is not quite flat. It grew by about 20 MB for each tenth of the shift. Slice summaries, which stay in memory, explain
a quarter of that, and we have not traced the rest. About 2 s of a restart is importing numpy, scipy and numba.

The slow restart we put down to the feed: at 27 times real speed, up to 1.3 million rows lay between checkpoints, and at
60% hits they take 5 s to screen again. A checkpoint is now taken after 24 MB of pages, down from 64.

The design's figure of 10 million rows a second is for the fold alone. In a profile at 2% hits, screening and drawing
took two thirds of the time in the fold.

## One epoch of twelve hours

Nothing forces people to change a setting. With 864,000 slices in one open epoch, preparing a commit took 8 ms, of which 6
were the warnings, and copying the book for a checkpoint took 0.2 s. Warnings of a long epoch are now worked out once a
second, and checkpoints are spaced so that copying takes at most 0.5% of the time. The 0.2 s pause remains.
