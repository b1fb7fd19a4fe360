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

## Saving and its faults, case by case

Moved from the manual, as it stood before release 0.5.0.

1. An edge node takes the lanes' reduced blocks and, at most every 15 ms, joins them into a **batch**. Hits and blanks are
   saved or refused together.
2. It appends the batch to its log, and sends it to its **partner**, which does the same. Appends that arrive during
   one sync share the next, and while over 1 MiB waits, up to four commits run at once, each on its own segment. On ext4,
   large ones bypass the page cache. After slow commits the node times a sync of one byte, in the file `probe`, and tells its lanes.
   If that is quick, the disk is **saturated**, and each commit takes only half of what waits, so that it never runs dry.
3. When both have synced, the lane gets its acknowledgement. There is no setting that allows one copy.

The partner is the next node on another rack, failing that on another machine, and in the archive failing that on another file
system. A node on the same machine is used only while no other machine accepts copies and answers within 1 s.
While a second copy is late, the node asks the partner every 40 ms how long its disk has kept anything waiting:

| The partner | What happens |
|---|---|
| Refuses, is silent for 0.08 s (0.7 s on a full network), or has a disk that confirms nothing for 0.25 s | The next one is asked too, in the same rack if need be. The partner is used again once it answers |
| Has a disk that is 0.1 s later than this node's (more when all copies are slow, and 0.5 s while this one is saturated) | The next one is asked too, but only if it is as far away |
| Has not received the batch yet | The network is full, so the batch is not sent again for 5 s. Lanes are told to wait too |

A partner that was late, or has just come back, gives way for 3 s to any other that is as far away. Indexing outcomes and the control
store's witness are saved the same way, but on a connection of their own, and in a segment and a sync of their own.

Two copies lie on two nodes of different names. Every node names itself in its answers, and refuses a copy that is meant for
another. So a node whose address leads to another node counts as down, and its peers raise the alarm `address`.

A batch's checksums are taken once, when it is made. The partner and each archive node check them as it arrives, so no
packet that carries it needs one of its own.

A batch's id is `(stream, sequence)`. Streams are drawn at random at every start, so a node with an old or empty disk
can never use an id again. A stream's highest 16 bits are a signature of the rest, by which the edge knows its own batches when the
archive gives them back. What a node holds is a few ranges of ids (`BatchSet`). Nodes tell each other those four
times a second, less often above 13 nodes. A node says only what it holds, never that something does not exist.

| Event | What happens |
|---|---|
| Power loss, on one node or all | Acknowledged batches are synced. At the start, the segment that was open is scanned, and its intact batches are copied to a new file. Lanes send the rest again |
| A disk is wiped or rolled back | The other holder of each batch sees that it is alone, and copies it to a partner, newest first. The link plays no part |
| A folder is restored or moved by copying | The node syncs its file system as it starts, before it vouches for anything there |
| A node stays away | The same: at once if its port refuses connections, and after 5 s if it is silent. If it returns later, the extra copies stay |
| Bits flip, or sectors go bad | Every read checks. Damage is mended from the file's own parity, with no other copy needed, and the file is written anew |
| More is damaged than parity mends, or a file is deleted | Those batches are no longer reported, so their other holder repairs them. If no edge node that answers has such a batch, the frames whose pixels lie in sound pages are saved again. Once every edge node has answered without it, so are the rows and peaks of the others. Until then, what is left waits in a `.remains` file in the node's folder |
| A write or sync fails | That file is never written again. The node takes nothing until a test file can be written and read. After 10 s of that, unless the disk is only full, its copies count neither for repair nor for trimming. What it can still read is served and archived |
| Reads fail, beyond what parity mends | The node stops reporting those batches until they can be read, and they are repaired meanwhile. The file is kept |
| A disk is slow | Lanes and partners go elsewhere |
| A disk leaves a write or read unanswered for 10 s | The node raises an alarm, takes nothing and vouches for nothing until it answers. Its batches are repaired, and an archive node's share goes to the others |
| A disk is full | Pixels are turned away first. Rows alone then have a 32nd of the disk, and at least 64 MiB or a quarter. They stop once a sixteenth is left, or 512 MiB if that is less. Outcomes are still saved. If another program takes the rest, trimming removes an archived segment before it writes its rows anew |
| Both copies were made in one rack or machine | A third goes to another as soon as one has room |
| Both edge copies are lost | If the batch had reached the archive, it is sent back without its pixels, after 10 s more if some edge node answers no archive node. That includes outcomes, and the witness if it is signed. Otherwise it is lost: the ledger warns, and lists those frames |

Of two rows of one frame, a hit counts over a blank, then kind 1 over kind 0, then the lower `checksum`, then the lower tag. Outcomes count only if they are of the indexing version that
the epoch's result rests on. Of two such, indexed counts over failed, then the lower `checksum`.
