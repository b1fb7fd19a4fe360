# Sets of batch ids in place of cursors

## The problem

Four readers need to know what a node holds: the ledger, repair, the archive and trimming. The design suggested a
cursor into each node's log. A cursor is only right while a log only grows, and ours do not: a disk can be rolled
back, a damaged batch is dropped, repair adds old batches at the end, and trimming rewrites files. Each of those would
have needed its own rule for each of the four readers.

## Options

| Option | Cost | Trouble |
|---|---|---|
| A cursor for each segment | One entry a segment, for every reader | The two copies of a batch lie at unrelated places, so "is it held twice?" needs a list of every batch |
| A list of batch ids | 16 bytes a batch: about 90 MB a node after a shift at 130 batches a second | Too large to exchange, and it grows |
| Sets of frame numbers | Ranges, but lanes deal frames in runs of 16 or one by one | As large as the list, and outcomes and witnesses have no frame number |
| **Ids of (stream, sequence), as ranges** | Under 50 bytes for three million batches of one stream | Compact only while a writer keeps its partner |

The first three were worked out on paper and not built.

## Choice

A writer draws a random stream at every start, numbers its batches, and keeps its partner until that one fails. So a
node holds about two ranges, plus a few for every fault. Every question is then a difference of sets: a follower
gets *held minus have*, repair copies *mine minus everyone else's*, the archive pulls *edge minus archive*. None of
them has state that can go wrong: a rolled-back node just reports a smaller set.

Counting online shaped this as well. The ledger folds immutable rows and deduplicates by frame, so storage may store
anything twice and never has to agree on an order. That removes leaders, elections and truncation from the log.

## Smaller decisions

- **One file for tables and pixels.** Two files would make trimming a plain delete, but would cost two syncs for every
  acknowledgement. Each batch has separate checksums for its table and its pixels instead, and trimming rewrites
  the tables.
- **Damage that [parity](parity.md) cannot mend drops the whole batch**, even if only its pixels are hit. Keeping the table looked harmless, but a tail
  torn in the pixels on both nodes would then be reported twice, and counted, with its pixels gone.
- **Silence ends the patience for a partner.** The patience is three times what a copy has lately taken, so that a full network
  is not flooded with further copies. On slow machines that came to a second, for which a paused node also stalled the neighbour
  that it kept copies for. A full network still confirms something all the time, so 0.25 s without any confirmation now ends it.
  With syncs of 0.15 s, in virtual time, the longest save across a pause fell from 1.01 s to under 0.3 s.
- **A node never says "absent".** It cannot know that its disk was not rolled back, so the protocol has no such answer.

## A restored folder is not yet on the disk

A start rewrote the segment that had been open, and trusted the sealed ones: an index is written only after a sync. That holds for files that the node wrote itself.
On real machines the audit put an old folder back by copying, and cut the power two minutes later. Only the rewritten segment survived, and the pixels of
thousands of hits, which the node had vouched for, were down to one copy. No simulated disk had shown it, since their rollbacks are durable.

A sync of each file costs a flush for every segment of a shift at every start. One `syncfs` costs only what is dirty, and covers the store's and the ledger's files too. The price is
that a restart also waits for what other programs have left unwritten on that file system.
