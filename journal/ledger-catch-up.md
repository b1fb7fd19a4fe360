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
| Count the newest two epochs first, publish those, and read the rest behind | Not built. It is the only cure when no ledger has a disk. But it needs a second kind of book, "not read yet", that verdicts, backfill, expiry and every query must respect, and it does nothing for one long epoch |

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

`python benchmarks/ledger_load.py --rate 10000 --edges 4 --processes 2 --hits 0.6 --seconds 200 --epoch-s 30 --wipe-gap-s 9`: the standby is
wiped after 171 s, and the active ledger 9 s later. Old and new code ran at the same time on four cores, with other work beside the later runs.

| | Fresh again after the second wipe |
|---|---|
| Counting again | 6.5 s, about 16 s, 10.9 s |
| Copying | 0.21 s, 0.22 s, 0.17 s |

The new figures also owe 0.45 s to the lease, which a standby now takes at once from a process that has ended.

After a whole shift at 2% hits (`benchmarks/ledger_shift.py`, a checkpoint of 460 MB), a standby with an empty disk was ready 2.5 s
after it was started, imports included (1.5 to 1.7 s before the files were synced first). That is over loopback. The time does grow with the run: a checkpoint takes 1 byte a frame at 2% hits
and 8 at 60%, so a whole shift at 60% is 3.4 GB, or half a minute on a gigabit network.

## Still open

A lone ledger that loses its disk, or two that lose theirs within the time of one copy, count the whole run again before any result is fresh.
