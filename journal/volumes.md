# A tree of volumes, in place of a list of segments

## The problem

A log kept its segments in one list, and upkeep walked it several times a round, twice a second, on the event loop. So did every search for a
batch. With 2 TB of real-sized batches, release 0.2.2 stalled for seconds and used a whole core. 200 TB is 2.9 million segments of three files
each, so the scan was only the first of three limits. A start read every index and listed the folder several times, and memory held two sets of
ranges for each segment.

## Options

| Option | Trouble |
|---|---|
| Running totals and lists of work to do, and nothing else | Ends the scan, but not the search, the start or the memory |
| Segments of some gigabytes | Mending, rewriting and the scan after a crash all take a whole file into memory, and parity would protect it less well |
| One catalog file, or SQLite | It can disagree with the files, and a node must not vouch for a file that has gone. Finding that out means listing 9 million names |
| **A folder for each 1,024 segments, a summary of each, and a tree of totals in memory** | Programs that list `*.segment` must look one level down |

Only the last was built. A folder has a change time, which any file that is added, replaced or removed moves, and which a copy cannot keep. So one `stat`
says whether a summary may be believed, and nothing has to be invalidated in the right order before a crash. It does not show a file that was cut short
in place. That was seen at a start before; now one volume is compared with its listing every 2 s, which is 100 minutes for 200 TB, and any read finds it at once.

New segments are written straight into their volume's folder, so nothing is ever moved. The first volume stays in the node's folder, and so do old segments.

## What the benchmark found

`benchmarks/storage/storage_upkeep.py` at 203 TB, on a busy machine. Once the scan had gone, every stall that was left came from the number of Python objects.

| State | Longest turn of the loop | Fetching an old batch, median |
|---|---|---|
| Loading a volume builds 1,024 segments and adds them up (at 2 TB, one core) | 120 ms | 197 ms |
| The summary keeps each group's totals | 79 to 100 ms | 24 to 34 ms |
| Sets of closed segments are tuples, which the collector does not walk | 54 ms | 47 ms |
| **A group of 32 segments is unpacked only when a search reaches it** | 24 ms | 14 ms |

The guess had been that loading was the stall. It was the full garbage collection that loading set off, at 60 to 70 ms.

On an edge node that trims, merging 16 small files made 8,000 batches at once and stalled for 130 ms. A rewrite now takes 512 at a time, and keeps them as bytes.

## A set that grew with the shift

Trimming marked a batch as not whole only if it had had pixels. At 2% hits most batches have none, so the set of whole batches would alternate, and gain a range for
nearly every hit. That set goes to every peer and archive node four times a second. It was found by reading the code, and had not shown because drills are short or have
60% hits. Trimmed frames are now all marked. The price is that the archive, if it lost both copies, would not pull those blanks again; it could not pull their
neighbours either, and their rows stay at the edge.

## Not done

A folder of release 0.2.2 is not moved into volumes. Its upkeep no longer grows, but its start and memory do. Nothing was measured with a cold cache or spinning
disks, where a start at 200 TB makes about 6,000 small reads, 16 at a time, and reads up to 3,000 indexes.

## When a summary counts

Moved from the manual, as it stood before release 0.5.0.

A volume that has stopped changing gets a **summary**, `0000001.summary`, of what each of its segments holds. A start reads only its first
piece, and compares it with the sizes of the files. Memory keeps the rest for four volumes at a time. A summary only saves time. It names the inode and change time of
its folder, and counts only while they are the same. So the first start after a node's folder was copied reads every index, and takes about
a second for each volume. Every 2 s, one summary is also compared with the sizes of its files.
