# Writing new segments over trimmed ones

## The problem

A hit took 7 ms in the edge nodes on Zen 3, and 750 hits a second on 12 cores leave them about 4.5. `perf` on `pixel_path --beforehand` showed where it went, at 300 hits/s on a busy Zen 5 with disks in memory:

| Share of a node's time, % | Fresh files | Reused files |
|---|---|---|
| Writing two files, and removing them | 35 | 16 |
| The event loop | 20 | 26 |
| TLS to the archive, with its socket | 20 | 24 |
| Receiving twice, and sending once | 12 | 16 |
| Checksums and parity | 7 | 9 |

Of the 35%, only 5.5 were the copy. The rest was getting, charging and freeing pages.

[An earlier try](one-node-s-pixel-path.md#choices) was taken out for two faults, and because the node was then limited by the GIL and not by cores. Now cores are the limit.

## The design

`net/spare_files.py` has the rules. Each answers one way in which reuse can go wrong.

| What could go wrong | What prevents it |
|---|---|
| A program that copies the folder has the file open, and gets a mix of old and new. That ended the earlier try | After the rename, the node asks the kernel for a write lease, which only a file's sole user gets. Otherwise the file is removed as before. That also covers the node's own readers, and file systems without leases |
| A backup is a hard link | A file with two names is removed as before |
| An old batch is found in the new file | Every header is zeroed and synced before the file gets its new name. A file is reused only if its index accounts for every byte |
| A power loss brings back the old name, with an index that vouches for erased batches | The folder is synced before anything is erased |
| A killed node's open segment cannot be told from a damaged one. That was the other fault | Each commit ends with a mark, in the same write. The next one writes over it |
| The scrub of an earlier experiment seals a segment that has grown since its scan, while its size stayed the same | It looks for that mark once the writer has ended. We found this one by reading |
| Spares fill the disk | They never take the reserve, and go after 10 s. They are named `*.partial`, which every release removes at its start |

A closed segment is cut to its length, so it is byte for byte what it was before. Release 0.7.0 takes the tail of an open one for a torn write. The stored format needed no new number.

The drill's rollback had linked open segments and cut them back later, which relied on their only growing. It now copies those.

## What it gains

`tools/reused_files_speed.py`, one thread of a busy Zen 5, three runs each in turn. The time includes removing or erasing.

| | Fresh, MB/s | Reused | Fresh, CPU ms a MB | Reused |
|---|---|---|---|---|
| ext4, commits of one hit | 277; 339; 435 | 435; 656; 949 | 1.03; 0.96; 0.76 | 0.77; 0.60; 0.46 |
| ext4, commits of eight | 1,126; 1,093; 1,185 | 1,433; 1,446; 1,681 | 0.28; 0.30; 0.27 | 0.29; 0.32; 0.22 |
| In memory, commits of one | 923; 1,016; 843 | 3,439; 2,401; 3,037 | 1.08; 0.98; 1.18 | 0.29; 0.41; 0.33 |
| In memory, commits of eight | 884; 889; 894 | 2,015; 2,493; 2,161 | 1.11; 1.12; 1.11 | 0.50; 0.40; 0.46 |

**So on ext4 the gain is in the disk's rate, and with large commits not in processor time.** Direct writes never needed pages. Their sync now needs no commit of the journal.
The gain in processor time belongs to files that go through the page cache. We measured that only in memory. And none of it comes before a node trims, at half of its disk.

In the whole node, at 300 hits/s offered to two cores with records made beforehand, a hit took 6.2 ms without spares and 4.9 with them. That is one run each, of the same build.

With real lanes, both this and [the cheaper saves](small-saves.md) took turns with a build that lacked only them. The command was `pixel_path --data /dev/shm --disk-gib 4 --cores 4 --lanes-per-edge 2 --warm-up-s 11 --seconds 5`, and every check passed.

| | Without | With |
|---|---|---|
| CPU ms a hit in the nodes (on the loop) | 6.5 (1.4) | 4.9 (1.3); 4.9 (1.3) |
| The same in the lanes | 7.8 | 7.5; 7.6 |
| Hits/s on four cores | 268 | 299; 307 |

Our turn on the cores ended before a third pair. An earlier run without them, on a slower host, gave 7.9 in the nodes and 11.2 in the lanes. A quarter off Zen 3's 7 ms would be 5.3, so **4.5 is probably missed.** Twelve cores were not at hand.

## How it was checked

- `tests/storage/test_reused_files.py` has a test for each row of the design's table.
- A drill of 50 s with full-size hits and disks of 0.5 GiB reused 89 files. It had a kill and three power losses with torn tails, two of them at once. Every acknowledged frame had its two copies. On its three cores, 2% of the frames were never saved.
- On ext4, 65 reused files were written while two threads read ahead into their old bytes. All read back right, from the cache and from the disk.
- No real machine's power was cut.

## What did not help

| Tried | Result |
|---|---|
| Lending the second copy's pages to the socket | In a loop of C, sending fell from 0.26 to 0.13 ms a MB, and receiving rose from 0.16 to 0.27. Only with huge pages did both together fall, from 0.41 to 0.22, which is 4% of the node |
| Huge pages for every buffer | No gain showed, with one node of two on them and then the other. Half of the heap has them already |
| AES-128 in place of AES-256 | 2.2 GB/s against 2.0, so 1% of the node |
| TLS in the kernel | This kernel lacks it |
| A shared ring from the lane | Not built. It would save one of the two receives, which is 4% |

## What stands in the way of 4.5 ms

No part is large any more. A quarter is TLS, at OpenSSL 3.0's 2 GB/s, and only a newer OpenSSL would change that. A quarter is the event loop, whose [cost follows its wakings](small-saves.md). The rest is seven passes over each hit, of which none takes a tenth.
Gathering 16 MiB for a save in place of 4 should nearly halve the loop's share at 300 hits/s, and would do little at 750. We did not try it, since the wait counts against the lanes' credit.
