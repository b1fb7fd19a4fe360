# The holder repairs, and only pixels are trimmed

## Who notices a lost copy?

A node that was wiped or rolled back cannot know what it lacks, and a dead one cannot ask. So the node that still has
the data decides: whatever it holds and no peer reports, it copies. Wipe, rollback, rot, an unreadable file, a dead
node and a batch that never got its second copy are then one case, with one loop.

Two waits keep that loop from doing harm. It compares what it held *before* it asked its peers, or every copy under
way would look lost. And a silent peer is believed for 5 s, or every restart would copy a whole disk. The second wait
costs the ledger nothing: batches newer than the peer's last report are not covered by it, and those are the ones that
it may not have counted yet.

At first one 8 MiB chunk was under way at a time, with no other throttle. On the first run of `benchmarks/storage_repair.py`,
3.6 GB were back to two copies in 7.2 s, while saving kept a p99 of 34 ms. So no rate limit was added. On an
overloaded machine, though, the same loop made only 5 batches a second, and a second disk, wiped 10 s after the first was
rolled back, took 353 acknowledged frames with it (they were reported). Four chunks of 4 MiB are now under way at once.
On a machine with CPU to spare that gains little (6.1 and 6.8 s) and raises the p99 of saving to about 100 ms.
Turning new frames away during a repair was rejected: after a lost disk both neighbours would do so together.

A test with a disk that could write but not read stayed at one copy: its peers repaired the lost batches onto
that same disk. A failed read now takes the node out of service until a test file can be read back.

## Live frames before archived batches

After a wipe at 10 kHz and 60% hits, 13,929 frames aged out and viewers were stale for 5.2 s. Three nodes were repairing some
14,000 batches, most of which the archive held twice. Those were already sent without pixels, so bytes were not the
trouble. The senders' own syncs went from 0.01 to 0.09 s before the wipe to as much as 0.2 s, while the receiver's stayed short. Our reading is that thousands of
small reads, in four threads, competed with the live frames for the interpreter. They also delayed the batches that really had one copy.

Now the unarchived go first, as fast as before. The archived follow in one stream of 512 KiB chunks, and after each the node rests
so that reading takes 15% of its time. A busy node reads slowly and so rests long, with no signal needed from the intake.
No other share was tried.

`benchmarks/repair_under_load.py`: four edge nodes on 14 cores, 11,000 archived batches, 15 s of beam at 60% hits. Times
include the wiped node's start. Other work ran on the rest of the machine. No frame was lost in any run.

| Frames a second | Repair | Two copies after, s | p99 to acknowledgement, ms | Frames over 0.5 s |
|---|---|---|---|---|
| 10,000 (two runs) | All at full speed | 8.3, 9.0 | 3431, 2743 | 66,179, 17,696 |
| 10,000 (two runs) | **Archived ones paced** | 12.2, 11.0 | 161, 178 | 0, 0 |
| 13,000 (one run) | All at full speed | 8.0 | 3074 | 37,762 |
| 13,000 (one run) | **Archived ones paced** | 17.2 | 2549 | 7,584 |

With no archive, `benchmarks/storage_repair.py` then took 5.4 s, and 10.7 s when the node stayed away (one run each, in memory).
A large unarchived repair still competes with live frames, on purpose. The full-rate drill has not been repeated.

## What to delete at the edge

The design allows deleting a record once the archive has it twice and its outcome is safe. That would make trimming
depend on the ledger, and an empty ledger on the link. On simulated frames of 256 x 256, a hit's pixels take about
20 KB and its row and peaks about 0.6 KB; at 2048 x 2048 the pixels take 500 KB. So rows, peaks and outcomes simply stay.
Trimming needs one fact, from the archive, and a backlog of unindexed hits can never fill a disk with pixels.

The price is that an edge folder grows by those few percent for as long as it is used.

## A loss that the fault matrix found

The first version trimmed as soon as it was allowed to, kept 512 MiB, and scrubbed at a fixed 100 MB/s. In a drill, bits
were flipped on one archive node and the other was wiped 45 s later. The scrub had not come round, the edge had trimmed,
and 24 to 31 acknowledged frames had no copy left. Our own seeds had missed it, because they damage and wipe the *same*
disk, and virtual disks are small enough to scrub at once.

Two guesses were wrong: that free space at the edge is worth having, and that a fixed scrub rate suits every disk. Now
archived pixels stay until half of the space is used, so the archive can pull them again, and the scrub takes a quarter
of the time, however much that reads.

That was not enough. On overloaded machines the same drill lost 403 frames at 10 kHz, and 16 at 3 kHz. Their records were not
examined, so the cause is inferred: the pause after each 4 MiB was three times its wall time, most of which is waiting on a busy
node, so the scrub fell behind the intake. Archive nodes now read 32 MiB at a time, for 60% of the time. The drill with the
first seed then lost nothing, in one run on a quieter machine, which does not separate the fix from the conditions. A window
remains whatever the pace: after trimming there are two copies, and damage to one is unknown until the scrub comes round.

## Failed syncs

After a failed sync, Linux may drop the dirty pages and report success the next time, while a new process can still
read the lost bytes from the page cache. So the file is retired, its index lists only what was synced before, and any
segment that is found without an index is copied to a new file. That costs at most one segment at each start.

## Starting after a whole shift

Memory holds a few ranges for each segment, and the newest 32 indexes. A start reads every index once. With 9 million
batches in 1,000 segments that took 2.9 s and 16 MB more than an empty node, so no summary file was built.

Witness batches first shared a stream with frames. Finding them meant reading the whole log, and a set of them alone
would have had one range for each. Giving each kind its own stream, with the kind in the stream's number, fixed both.

## Seeds

`run_seed` in `tests/storage/test_repair.py` gives every edge and archive node two overlapping faults while trimming
runs, then damages or wipes one disk. The first 300 seeds, and 300 more on later code, all ended with every acknowledged frame on two edge and two
archive nodes.
