# The holder repairs, and only pixels are trimmed

## Who notices a lost copy?

A node that was wiped or rolled back cannot know what it lacks, and a dead one cannot ask. So the node that still has
the data decides: whatever it holds and no peer reports, it copies. Wipe, rollback, rot, an unreadable file, a dead
node and a batch that never got its second copy are then one case, with one loop.

Two waits keep that loop from doing harm. It compares what it held *before* it asked its peers, or every copy under
way would look lost. And a silent peer is believed for 5 s, or every restart would copy a whole disk. The second wait
costs the ledger nothing: batches newer than the peer's last report are not covered by it, and those are the ones that
it may not have counted yet.

Another wait hides in the first: a copy that is merely slow also looks lost, so under overload repair sent live batches a
second time, and added to the overload. Batches whose saving has not ended are now left out.

A test with a disk that could write but not read stayed at one copy: its peers repaired the lost batches onto
that same disk. A failed read now takes the node out of service until a test file can be read back.

## Last copies under overload

On an overloaded machine, repair once made 5 batches a second, and a second disk, wiped 10 s after the first was rolled back, took 353
acknowledged frames with it. Four chunks at once helped, but not enough. The bytes were not the trouble: on a busy node, every step waits
its turn for the loop or the GIL. Repair stopped every 2 s to compare again, dialled four new connections each time, gave up the GIL to hash
each batch, and packed each header again at both ends. It also cut the work into four stretches, of which only one began with the newest
batches, which are the ones that a rollback takes.

Now the comparison runs beside four copiers, which keep their connections and take 8 MiB at a time from the newest segment. Batches travel
as the bytes that were read.

Should new frames wait for a repair? That had been rejected, since both neighbours of a lost disk would turn frames away together, and a
frame that ages out is lost for certain. Two rules were thought through and dropped. A floor on the speed of repair would turn frames away
whenever the network or the receiving disk is the limit, which gains nothing. Threads of lower priority for the reducers cannot be raised again
without privileges. But a repair takes the same processor time whether it is quick or slow. So *if frames are being lost anyway*, doing it at
once costs none more. Only a lane knows that, so it now says so in its blocks, and the node then takes no frames while it has last copies to send.

`benchmarks/storage/repair_under_load.py --archived no --batches 4000 --rate 14000 --seconds 20`, on two cores that can save about half of those frames,
with other work on the rest of the machine. 550 MB are repaired. Times count from the wiped node's first answer.

| Repair | Two copies after, s | Acknowledged, of 280,000 frames |
|---|---|---|
| In rounds | 10.1, 8.1 | 127,552, 129,280 |
| Copying beside the comparison | 3.4, 3.7 | 149,120, 142,144 |
| **The same, and first while lanes lose frames** | 2.1, 2.5 | 139,840, 142,784 |

The first row also has an older reducer, so its frame counts do not compare. At 12,000 frames a second, one run each, eight copiers took 7.6 s
and chunks of 24 MiB 2.9 s, against 3.7 s. Larger chunks hold up the frames that share their sync, so they were not taken.

The loss itself did not come back in `benchmarks/faults/repair_drills.py two-disks` on two cores, with the old code (four runs) or the new (three), though a third
to a half of the frames aged out at 7,000 a second. The old repair ended within a second of the wipe. So the gain rests on the table, and two disks lost
closely enough together will always lose frames.

With room to spare, `benchmarks/faults/repair_drills.py lost-disk --rate 3000 --workers 3` on four cores had two copies again 1.1 and 1.6 s after the wiped node was
started, with the link down, and no result was older than 0.3 s. An earlier run, while other work took those cores, needed 3.1 s and was stale for 0.5 s, as it had been before the wipe.

What is left is mostly the 5 s for which a silent node is believed. A shorter wait would copy gigabytes at every restart while the link
is down, just when three nodes carry the load of four.

## Live frames before archived batches

After a wipe at 10 kHz and 60% hits, 13,929 frames aged out and viewers were stale for 5.2 s. Three nodes were repairing some
14,000 batches, most of which the archive held twice. Those were already sent without pixels, so bytes were not the
trouble. The senders' own syncs went from 0.01 to 0.09 s before the wipe to as much as 0.2 s, while the receiver's stayed short. Our reading is that thousands of
small reads, in four threads, competed with the live frames for the interpreter. They also delayed the batches that really had one copy.

Now the unarchived go first, as fast as before. The archived follow in one stream of 512 KiB chunks, and after each the node rests
so that reading takes 15% of its time. A busy node reads slowly and so rests long, with no signal needed from the intake.
No other share was tried.

`benchmarks/storage/repair_under_load.py`: four edge nodes on 14 cores, 11,000 archived batches, 15 s of beam at 60% hits. Times
include the wiped node's start. Other work ran on the rest of the machine. No frame was lost in any run.

| Frames a second | Repair | Two copies after, s | p99 to acknowledgement, ms | Frames over 0.5 s |
|---|---|---|---|---|
| 10,000 (two runs) | All at full speed | 8.3, 9.0 | 3431, 2743 | 66,179, 17,696 |
| 10,000 (two runs) | **Archived ones paced** | 12.2, 11.0 | 161, 178 | 0, 0 |
| 13,000 (one run) | All at full speed | 8.0 | 3074 | 37,762 |
| 13,000 (one run) | **Archived ones paced** | 17.2 | 2549 | 7,584 |

With no archive, `benchmarks/storage/storage_repair.py` then took 5.4 s, and 10.7 s when the node stayed away (one run each, in memory).

After 130 s at the full rate, that pace was about 200 batches a second on each node, and the repair took 35 s. Each table was read with
three system calls, and the thread waited for the GIL after each. With one descriptor for a chunk, and chunks of 2 MiB, reading a table beside two
busy threads fell from 121 to 187 microseconds to 82 to 113. The time spent sending now counts as rest. Reading across the pixels would
save the remaining calls, but trimming reads tables the same way, and would then read every pixel from the disk again.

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
archived pixels stay until half of the space is used, so the archive can pull them again, and the scrub takes a share
of the time, however much that reads.

That was not enough, and no pace would be. [parity.md](parity.md) has the cause and the cure.

## Failed syncs

After a failed sync, Linux may drop the dirty pages and report success the next time, while a new process can still
read the lost bytes from the page cache. So the file is retired, its index lists only what was synced before, and any
segment that is found without an index is copied to a new file. That costs at most one segment at each start.

Reading the disk code against Linux's manual found four more gaps. None had been seen to lose anything.

| Gap | Change |
|---|---|
| A file was synced through a second descriptor. An error in between is lost if the kernel drops the inode | The descriptor that wrote stays open until it has synced |
| The process made the node's folder before the disk code looked, so the folder's own name was never synced | The first write syncs every parent |
| A rewrite that met a full disk or a crash left its half-written file, under a new name at every try | It is removed at once, or at the next start |
| An append to a file that somebody had deleted began a new one, with every offset wrong | It fails |

A deleted file also stopped all trimming until the scrub came to it. Trimming now reads through the log, which sets such a file aside.

## Starting after a whole shift

Memory holds a few ranges for each segment, and the newest 32 indexes. A start reads every index once. With 9 million
batches in 1,000 segments that took 2.9 s and 16 MB more than an empty node, so no summary file was built.

Witness batches first shared a stream with frames. Finding them meant reading the whole log, and a set of them alone
would have had one range for each. Giving each kind its own stream, with the kind in the stream's number, fixed both.

## Seeds

`run_seed` in `tests/storage/test_repair.py` gives every edge and archive node two overlapping faults while trimming
runs, then damages or wipes one disk. The first 300 seeds, and 300 more on later code, all ended with every acknowledged frame on two edge and two
archive nodes.

## The order and pace of upkeep

Moved from the manual, as it stood before release 0.5.0.

Repair copies what the archive lacks first, at full speed. It shares the node with new frames, unless lanes are losing frames
to an overload anyway: then it goes first. For what the archive has lately said it holds twice, it copies only rows, peaks and outcomes, one
chunk at a time, and rests longer the busier the node is.

The **scrub** reads everything again and again, past the page cache, for 1% of the time at the edge and 5% in the archive, so that damage does not
pile up. It also renews parity that is damaged or missing.

Repair, the scrub and that gauge cover earlier experiments too. Their scrub takes as large a share of the time again. Once
every node of the tier answers, what only one can read is copied to another, and a replaced disk gets its folder of the experiment back. An alarm says
what is in the way. A damaged file is written anew only when that loses nothing, and not while the experiment is served.

A node's folder of each experiment keeps to `disk_gib`. All the copies that it is given during one experiment take no more space than they leave free.

An edge node is **short** of processor, disk or network while its second copies keep waiting for the network, a lane says that it is losing frames, a lane on its machine is 0.1 s behind with reducing, or eight saves in a row take over
0.12 s and four times as long as its quickest. That lasts until 2 s after the last sign. Other work is then slowed, but never stopped:

| Work | While the node is short |
|---|---|
| The archive's pull, once the signs have come for 1.5 s and until they stop for 1 s | One fetch of 4 MiB or one batch, and then a rest of eight times its duration, from 0.5 to 5 s. Full speed again once half of the disk cannot be trimmed |
| Export, audit, backfill | Each fetch waits 0.1 s |
| The scrub | 4 MiB every 4 s |
| Repair of a last copy, trimming | Not slowed |

Archive nodes dial the edge and pull what it holds and they do not. Each pulls the streams of some edge nodes and
passes them to its partner, so pixels cross the link once. There is no cursor, so a transfer resumes after any break.
If a node drops out, or cannot reach an edge node, only its own streams there are dealt to the others. A partner that is merely slow is waited for.
An archive node without a partner goes on pulling, but the edge hears only of what is held twice: in two racks, or on two
machines where no racks are given. An archive on a single machine needs two disks, unless the edge nodes are there too. Partitions and volumes of one disk
count as that disk, and a ZFS pool or a file server as one. What a RAID controller or a hypervisor hides cannot be seen. If all its nodes are in one rack or
on one disk, they raise the alarm `racks`, and nothing is trimmed.

An edge node keeps new batches in memory for the archive, for 1.5 s and up to 1 GiB. Pixels have connections and threads of their own. Their window follows the round trip of small probes, and aims at 15 ms of queue
on the link. Nothing new is asked for while a probe is 40 ms late. Machines that are short of processor time delay the probes
too, so pixels then wait at the edge.

When it has filled half of its space, or 64 GiB, an edge node **trims** its oldest segments, but only those that the archive
holds twice in full: it rewrites them without the pixels. Until then the archive can pull again whatever it loses. The archive's word
counts for 5 s, so nothing is trimmed while the link is down, and an outage has only the space that was free when it began.
Rows, peaks and outcomes are never trimmed, so results
can be rebuilt and shed hits indexed without the link. They take about 64 bytes a frame and 12 a peak, twice; give each
beam time an experiment of its own. With no archive nodes, nothing is trimmed.
