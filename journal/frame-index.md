# Finding the batches of a range of frames

## The problem

A log knew batches only by id. To find one epoch's hits, `export` followed every node from the start: 26 s for 4,639 hits of a
half-hour run. Nor could the work of a shift be divided, since every share would have read all of it.

## Options

| Option | Outcome |
|---|---|
| Bisect each stream by sequence number | Not built. A late frame or a backfilled outcome lies far from its neighbours, and nothing would say that it was missed |
| The ledger's pages, which say where each record lies | Not built. Only stores and logs are woken for a stopped cluster, and the audit must not lean on the ledger |
| A frame range in each segment's index | Not built. It changes a stored format, and every rewrite of a segment would have to keep it true |
| A side index by batch id | Chosen |

An id never names other content. So a note about an id stays true through trimming, merging, repair and a disk that was rolled back, and
the index need not hear of any of them. An answer is the blocks that match, plus every batch that the node holds and has no note of.
Losing the index costs time, and never a hit.

A block is 64 batches of a stream, and has up to eight spans of frames. With one span, a block of outcomes that mixed new hits with
backfilled ones would match every range in between.

For data of 0.2, "every batch without a note" is the whole log, and each part of an export would read all of it. So a reader waits while a
node has more than 4,096 such batches, and asking makes the node note them at full speed.

## Measurements

On a busy AMD EPYC, with made-up index files for 92 million batches of 32 streams, as an archive node has after a shift of 16 edge nodes:

| | |
|---|---|
| Noting a batch | 7 to 9 us |
| Loading the 176 files at the start | 0.6 and 1.1 s |
| An answer for 7,730 frames | 2 to 6 ms, and it names 4,096 batches |
| The same, if backfill has made every later file reach back to the shift's start | 0.31 to 0.54 s, off the event loop |

The first export of an epoch from 2.1 million frames of 0.2.2 took 9.5 s, and the next 3.9 s.

## What the notes cost

Moved from the manual, as it stood before release 0.5.0.

Each node notes which frames lie in each block of 64 batches, and about where each batch lies, so `export` and `audit` read only the batches that they need
(`beamloop.storage.frame_range`). The notes lie in `000000.frames` and on, at 3 to 21 bytes a batch, and only save time. A batch
that they do not cover, after a crash, damage or an upgrade, is in every answer until the node has read it. That takes 5% of
the node's time, or all that it can give once somebody has asked for a range.
