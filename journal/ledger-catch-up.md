# A ledger that comes back with an old or empty disk

## Problem

In the fault matrix at 10 kHz and 60% hits, wiping the active ledger 9 s after its standby had been rolled back left viewers stale for
13 to 17.7 s. The standby was still counting the logs again. That takes a time in proportion to the run: at 270,000 rows a second, 27
minutes for a shift, during which the cluster has no standby.

## Options

| Option | Judgement |
|---|---|
| Count faster | Done anyway ([ledger-cpu.md](ledger-cpu.md)): 540,000 rows a second at 60% hits. Still 13 minutes for a shift |
| Copy another ledger's checkpoint, then restore it as one's own | Chosen |
| Copy only its books, and fetch pages on demand | Not built. It helps only while the lender lives, and the case that matters is that it dies next |
| Count the newest two epochs first, publish those, and read the rest behind | Built later, for when no ledger has a disk: see below |

## Decision

A checkpoint's files are written once under random names, so they are as good on another disk. A ledger that starts asks the others how
many frames their checkpoints hold, and copies one that leads its own by 10 s of frames and by 1%. The lender removes no file meanwhile.
Files are synced a hundred at a time, and the manifest goes last. (At first they were all synced afterwards, off the path to being ready. But
an unsynced file holds a descriptor, and a shift has thousands.) The copy then passes the same checks as any
checkpoint, so there is no new way to be wrong. A ledger that is still counting asks again after each of its own checkpoints, for the
case that both start together.

Damage in a lender's old pages shows only when they are loaded. The borrower would then drop its state and copy the same damage again,
for ever. So it copies at most once an hour.

## Measured

`python -m benchmarks.ledger.ledger_load --rate 10000 --edges 4 --processes 2 --hits 0.6 --seconds 200 --epoch-s 30 --wipe-gap-s 9`: the standby is
wiped after 171 s, and the active ledger 9 s later. Old and new code ran at the same time on four cores, with other work beside the later runs.

| | Fresh again after the second wipe |
|---|---|
| Counting again | 6.5 s, about 16 s, 10.9 s |
| Copying | 0.21 s, 0.22 s, 0.17 s |

The new figures also owe 0.45 s to the lease, which a standby now takes at once from a process that has ended.

After a whole shift at 2% hits (`benchmarks/ledger/ledger_shift.py`, a checkpoint of 460 MB), a standby with an empty disk was ready 2.5 s
after it was started, imports included (1.5 to 1.7 s before the files were synced first). That is over loopback. The time does grow with the run: a checkpoint takes 1 byte a frame at 2% hits
and 8 at 60%, so a whole shift at 60% is 3.4 GB, or half a minute on a gigabit network.

## No checkpoint and no peer

A lone ledger that lost its disk counted the whole run before any result was fresh. So would every ledger at the upgrade to 0.3, which
cannot use older checkpoints. Only the last of these options was built; the others were rejected on paper.

| Option | Judgement |
|---|---|
| Ask the edge nodes for the batches of the current epoch, by an index of frames | Data that 0.2 wrote has no such index, and that is the case that matters. One epoch of hours would still take minutes |
| Have the edge nodes send their backlog newest first | New batches would queue behind the backlog in the sockets' buffers, and every batch comes twice |
| A second, small ledger for the current epoch, beside the one that reads | Two of everything, and a change-over between them |
| **Follow only new batches, fetch the stored ones, and carry the published results meanwhile** | Chosen |

Three things made it small enough.

- **No index is needed.** A writer numbers its batches as it saves them, so merging the streams by frame gives the order, backwards
  or forwards. Outcomes are the exception, since backfill puts old hits between new ones. Going backwards, their position may fall by only
  0.25 s for each 16 batches. An epoch counts as read only once its counts have also reached the published ones.
- **Published windows are disjoint.** Taking for each the larger of what was published and what has been read gives a count that is
  never too high, and is exact once the unfinished window is read. So the current epoch is fresh before any of it has been read, however long it is.
- **Unread epochs are kept from the review**, and so from the scheduler, which needed no change.

We expected the hard case to be a lost disk. It was the upgrade. The store seals itself at every start, so after any full restart nobody
can say that its results are the last that people saw. But a result is a function of batches. A forgotten one can differ from the stored one
only through batches outside the stored progress, so it is enough to count those and every window that they touch. The progress now also
says whether the results beside it were up to date. If they were not, or if such a batch touches an old epoch, the ledger reads back that far first.
A store that 0.2 wrote is taken to have been up to date.

Mistakes on the way:

- Epochs were let go after a fold, and so were published once before they had expired again. A final epoch showed as closed for one commit.
- At 35 kHz an ordinary restart is tens of thousands of batches behind, so it takes this path too. Restored epochs that have not changed are now let go
  a hundred at a time.
- With one epoch of twelve hours, the first result took 5.9 s. Both reviews walked its 864,000 empty slices. They now skip them, and it took 1.6 and 3.7 s in two runs.

`python -m benchmarks.ledger.ledger_shift`, with stand-in logs and batches of three hits, on three busy cores of an AMD EPYC. The lone ledger is wiped three
times in each run, and times include the start of its process. The runs followed each other; the wipes did not alternate.

| | Fresh after | CPU until then | All read after |
|---|---|---|---|
| 20 minutes at 10 kHz (`--rows 12000000 --epochs 40`), before | 16.1, 15.1, 14.2 s | 11.2, 11.4, 11.0 s | |
| The same, after | 1.1, 1.2, 1.3 s | 1.1, 1.1, 1.2 s | 13 s more, at most 0.26 s old meanwhile |
| An earlier run of that, on a busier machine | 2.3, 2.2 s | 2.2, 2.1 s | 24 s more, at most 0.47 s old |
| A shift of 1,400 epochs at 400 Hz (`--rate 400 --hits 0.05 --rows 17280000`), after | 3.0, 2.7, 3.0 s | 1.6, 1.6, 1.5 s | 193 s more and 136 s of CPU. Meanwhile 0.45 s old at the 99th percentile, and once 2.3 s, with tests on the same cores |

The run of 432 million frames ended before its wipes, on the second mistake above.

## Still open

- A lost store, or backfill of old epochs that was cut off by a full restart, still makes the first result wait for the history.
- The verdict and yield of a current epoch of over 90 s stand still until all is read. Summaries are refused until then.

## What waits while the history is read

Moved from the manual, as it stood before release 0.5.0.

A ledger that is over 5,000 batches behind, as after the loss of its disk or an upgrade, counts new frames at once and reads the
stored ones behind them. It takes the two epochs of the current verdict first, or their last 90 s, and then the rest from the
start. Its alarm `history` and its gauge `history_batches_left` show how far it has got. Until an epoch is read:

- Its counts never fall, and those of the current epoch go on rising. None of its frames is newly declared missing.
  Nor is any other frame, while some stored frames that no ledger has published are unread.
- Its verdict, yield and resolution stay as they were published. If reading it brings no new record, they stay so afterwards.
  An epoch that closed while no ledger ran starts at zero coverage.
- Its frame lists, frame stories and comparisons are refused, and so are the summaries of all later epochs. Its shed hits wait.
  `best_epoch` is not updated.

A setting that has been kept for over 90 s is read whole only at the end, but the move after it gets its verdict on time.

If the control store was restarted too, it may have forgotten results that people have seen. The first result then waits until the
ledger has read every record that the stored results lack, and the one-second windows that those touch. That takes a moment after an orderly stop. If the
store was lost, the ledger goes by the copy of the results that is saved on the edge nodes every 30 s. The wait can be as long as the whole history if
a `reindex` was under way at the last copy, or if the edge nodes have lost records too.

An epoch that was `final` stays so, and keeps its verdict, whichever of these disks are lost. Each result is saved on two edge nodes before it is shown as
`final`, or under a new indexing version. Until two can save, it stays `closed`.
