# Rows go ahead of their pixels

## The problem

A verdict needs 2 KB of a hit's 1.15 MB, and the two shared one fate. With the edge's disks full there was no count or verdict. On a network
that carried a fifth of a surge, 77% of the frames were counted and 44% of the hits kept any pixels, though their own disks had room.

## The decision

- **The record stays whole.** Once one is late, the lane also sends rows and peaks alone (`edge/sending/rows_ahead.py`). Either counts a frame, and only the whole acknowledges it.
- **One window of bytes** (`storage/window.py`) serves lane to node and node to partner. It replaced a limit with trials, and a second window for paths away from home.
- **On a full network the first copy stays on the lane's node** (`storage/second_copies.py`). Half a second's worth of new batches goes first. The rest has its own
  stream and is copied in order. Newest first throughout would split what each node holds into thousands of ranges, which every poll carries over that network.
- **A raw block that finds no room** has its rows saved, and its record is handed back. So raw lanes need no rules of their own, and keep pixels for 60 s instead of 5.
- **The ledger asks the nodes for batches with one copy** (`ledger/counting/single_copies.py`). Otherwise it would call their pixels lost after 60 s.

Rejected on paper: one id for both parts, since repair would take a copy of the rows for a copy of the pixels; a content-addressed store, since a shift
would need 4 GB of hashes; and leaving single copies to repair, which copies at full speed.

## Figures

In virtual time, with the fault tests' own links, disks and seeds. A range is over seeds.

| Run | Before | Now |
|---|---|---|
| Network at 5.6 times, hits of 40 KB: counted within 1 s; fresh | 41 to 43%; 96 to 98% | All, p99 0.14 s; 100% |
| The same: network used for pixels; acknowledged within 1 s after the surge | 91 to 93%; 78 to 93% | 92%; 100% |
| Network at 20 times, hits of 10 KB, one queue for all connections: fresh; used; hits with a copy | 15%; 95.5%; not measured | 89%; 94%; all |
| Disks at a third, hits of 3 KB: used for whole records | 94 to 104% | 92 to 100% |
| Lanes at ten times their processors, 18 seeds: under 99% fresh | 4, before the change of stretches below | None |

On real processes (AMD EPYC), with the disks full and an archive machine or the link away, results were stale for 0 of 20 s and three moves got three verdicts.

The surge below has 1024 x 1024 frames at 2,500 Hz. Each is one run on 16 hardware threads, beside another drill on the same disk, and **that was too few**: lanes
dropped frames unreduced. The network rows of `benchmarks/faults/shortage.py` also had an emulator that made each packet cross twice, which is mended.

| Bottleneck | Fresh | Counted | p99 to viewer | Used for acknowledged pixels | Hits with a copy |
|---|---|---|---|---|---|
| Kernel's limit on the network, 5.4 times | 100% | 87% | | 77% | 68% |
| Network, 2, 7 and 30 times | 57, 100, 99% | 78, 77, 74% | 7.1, 0.8, 2.8 s | 52, 30, 29% | 69, 61, 88% |
| Disks, 7 and 30 times | 100, 19% | 95, 34% | 0.6, 14 s | 75, 25% | 18, 2% |

With frames of 512 x 512 and a quarter of that network, on six busy cores, all frames were counted, all hits had a copy, and the network was 48% used for pixels.
The rest is probably tables: each node sends each of its followers the rows that went ahead, its partner's, and its records' again. That was not measured.
Alone on 32 cores, one later run with the kernel's limit gave: fresh 100%, counted 96.5%, network 70% used, 91.2% of hits with a copy.

## What was tried

| Option | Result |
|---|---|
| Every late row goes | With hits of 3 KB, rows took the disk: 39% was left for whole records, against over 90% |
| Rows get a 16th of the bytes, added to the old rules | It passed all but one test, but counted 35% at 20 times, and the lane grew |
| All rows or an eighth, in the order of the reducer's queue | It cost the disks up to 14%. Only each period's opening, unless its record has just left, costs about 3% |
| A window of what was answered in the last 0.15 s | It needs no state, but swung between answers of 0.1 and 0.35 s, since disks answer in groups. They were 85 to 99% used. Moving it by 0.4 of its error gives 92 to 100% |
| New second copies may fill three windows | Where all connections share one queue, rows waited behind them: p99 3 s, against 0.5 s when they wait in the node |
| No rule at all for paths away from home | A hiccup of 0.7 s lasted over 6 s. A lower target, and a floor that all such paths share, end it in about 1 s |
| Always finishing a stretch to 28 ms | Fresh in 18 of 18 seeds at ten times, against 14. It cost 3 blocks after an outage, so it holds only while frames are being lost |
| Probes for large packets during a surge | They took up to a tenth of a narrow link, so they rest while second copies cross |

Records keep the order of the reducer's queue. An order by age would be a second class, and with small hits it is the whole records that keep results fresh. That is reasoning, not a run.
Sending raw when the reducer is behind stays, since frames-in-place.md measured a gain. Its two rules that had none above the noise are gone.

## Faults in a surge

None of the above struck a node while the network was full. These runs do: four machines in virtual time, 7 times the network for 13 s, and lanes whose memory
lasts 1.3 s. The first node fails 5 s into the surge. The figures are the hits that keep a copy, and each row adds to those above it.

| Change | Paused for 3 s | Restarted after 1 s |
|---|---|---|
| None. The lane called its node late for as long as that owed a copy which the lane had taken back, so it sent everything across the full network, also after the surge | 92.3% | 97.5% |
| Such a node is avoided only while it shows no progress. Copies that time out shrink the window. A full lane first drops records that were once synced | 97.9% | 88.8% |
| A batch that was begun as a usual one is called kept too, once its copy waits for the network. Before, it held the lane's window for 15 s | | 100% |
| A lane forgets its window when a node's connections end. 92% of new frames are then acknowledged within 1 s after the surge, against 75% | 97.9% | 100% |

Raw blocks went straight to the partner whenever no save was late, ahead of all deferred copies. Returning all of them while copies are deferred cut their p99 to a
counted row from 1.43 to 0.05 s. With a restart, it saved the frames of a neighbouring lane, of which 5 to 29% had been counted.

A slow node leaves its partner for one that another node uses, which halves both. So after a fault, about half of the network carries acknowledged pixels, against 84%.
Going back when such a move had gained nothing did not raise that, and was removed.

## Slow disks

A sync waits for all that a disk was given before it, so a committer of their own did not keep rows from waiting behind pixels. The virtual disk hid that,
since it serves calls side by side. `tests/edge/test_slow_disks.py` has one that queues. The figures are from such a disk at 30 times, with hits of 0.11 s, for 24 s.

| Change, each added to those above | Disk used for acknowledged pixels | Copies of a stored hit | p99 to a counted row |
|---|---|---|---|
| A slow disk gets pixels from one committer, in steps of 40 ms with a sync each. The probe of a sync starts between urgent commits | 51% | 2.75 | 24% uncounted |
| A node waits for its partner as long as its own disk's queue suggests | 71% | 2.28 | 5.9 s |
| Repair leaves alone what another node is still saving. A lane waits for a node that says its disk is saturated | 86% | 2.03 | 0.6 s |

Without steps, shorter runs on such disks were fresh under 2% of the time. Tripling the time limits of copies gained nothing there.
On real processes, probes varied from 6 to 150 ms, so steps follow the quickest recent write. A raw block whose rows alone were saved may take 0.7 s without
shrinking its window, and a partner's long queue returns raw blocks too. Before those three, the audit's raw lane still lost whole frames. They were not measured singly.

One run of `benchmarks/faults/shortage.py` at 30 times (AMD EPYC, 28 cores) then gave: fresh 100%, counted 97.7%, p99 0.51 s, disks 85% used, and 76% acknowledged promptly after the surge.
Where a block takes a disk 0.35 s and a surge begins at once, first blocks are sent twice, and only 44 to 60% of the virtual disks' time gives acknowledged pixels.

## What remains

- The feed could leave out a batch until its second copy is made, and a second report could do without its table.
- Slow disks keep two copies of fewer hits, rather than one copy of more. Nor is one copy kept while no partner has room.
- A gateway whose buffer is full is stale for 10 s before it drops pixels, since the detector may hold the images. It does not read the detector's buffer.

## A full lane and the sender's ring

With slow disks and a lane whose memory fills, the pixels of 31% of hits were kept, where the lane before rows ahead kept 40%. Both saved 13% during the surge. All
of the difference came after it. The earlier lane stopped reducing once it was full, so some of the last 5 s still lay raw in the sender. Rows need every frame reduced.

The test that showed it was unreal: its raw frames had 512 bytes, and a hit's record 100,000. The loss is real all the same for a sender with a ring, whose raw
blocks cost the lane nothing. So a full lane now first frees records whose pixels can be read again, and reduces those blocks a second time once the nodes catch up.
Their rows have gone ahead by then. No block is reduced more than twice.

Hits whose pixels were kept, in virtual time, with three lanes, one seed:

| Pixels | Times the disks | Surge | Bytes a hit; a lane | Before rows ahead | Now |
|---|---|---|---|---|---|
| Ring | 3 | 8 s | 100 kB; 20 MB | 55.8% | 84.1% |
| Ring | 7 | 8 s | 100 kB; 20 MB | 38.3% | 74.6% |
| Ring | 7 | 20 s | 30 kB; 6 MB | 22.7% | 39.7% |
| Ring | 3 | 8 s | 3 kB; 0.6 MB | 48.7% | 69.5% |
| Arrays of 32 kB a frame, which this change does not touch | 7 | 8 s | 30 kB; 6 MB | 20.8% | 29.7% |

Arrays count against the lane's memory and are larger than their records, so they are not held. The unreal test therefore still gives 31%.
Resting the reducer again was not tried: the earlier lane counted only 25 to 61% of the ring's frames, with a hit rate of 0.82 to 0.99 of the truth. Now it is 73 to 100%, and 0.99 to 1.

`edge.pixels.one` was a sum over batches, a second old. It counted a hit twice that two nodes had each kept, and went on counting one that had got its second copy.
Books now hold the frame numbers, and count those whose entry is a hit with only its row, whenever that page changes.

## What each shortage does

Moved from the manual, as it stood before release 0.5.0.

| What is short | What happens |
|---|---|
| Anything, so that a record is unsaved for 0.1 s | The lane sends rows and peaks alone, on another connection. It holds up to 256 MiB of them, also of pixels that it has given up |
| The network between the edge nodes | The lane's node syncs records alone, and makes second copies as room allows, new ones first. They can be exported meanwhile. The alarm `network` says so. After 60 s the lane calls `on_lost`, but the copy is still made |
| The disks, or their room | Records wait in the lane, for 60 s or until `max_bytes`. Beyond that, pixels that a function reads wait in the sender for `window_s`, unless `on_reduced` is given. Then the alarm `lost pixels` names the bottleneck |
| Either, for a raw block | The node saves its rows, and hands its record back to the lane |

If rows would take over a seventh of the bottleneck, only those of 40 ms in each period go ahead, which keeps results fresh. With 2 KB for a hit
of 1.15 MB, that is beyond 80 times the capacity. The other frames are counted with their pixels, or once there is room.

## Where a narrow network's time goes

Tables were the wrong suspect. The kernel's counts of each connection show that the two ledgers take 5 to 9% of a full link.
These are single runs on four shared cores (AMD EPYC), with 1024 x 1024 frames at 500 Hz and links of 64 Mbit/s, which is 2.7 times too few. The last had 16 shared cores.

| Change, each added to those above | Used for acknowledged pixels | The archive's share of one link |
|---|---|---|
| None. Nodes left their partners 36 times, and links were often idle | 79% | 18% |
| The archive stops its planned fetches once it hears of the shortage. It had already asked for them. Nodes left their partners 48 times. Removed | 63% | 22% |
| Two batches may cross at once. A node leaves its partner only if another stays three times as fast, and none left. A shortage lasts while batches wait | 83% | 24% |
| Of the pulls that have waited, one a second gets a fetch, and the others nothing. It now gets a single batch | 85% | 8% |

The three changes of the third row were not run singly there. In virtual time, where no node left its partner, they raise 85 to 87% to 94 to 96% when a batch fills the window.

**At full size that is not the limit.** With 2,500 Hz and 160 Mbit/s on 32 otherwise idle cores, where all nodes share one disk:

| Run | Fresh | Counted | Used | Hits with a copy | Processor time that the host withheld |
|---|---|---|---|---|---|
| 1 | 95.8% | 95.3% | 65% | 87.9% | 27 s |
| 2 | 94.8% | 99.3% | 47% | 98.4% | 11 s |
| 3 | 98.3% | 97.0% | 54% | 92.7% | 22 s |

Freshness and use are below the one earlier run, which was on another such machine. Old and new code were not alternated, so a regression is not ruled out.
The first two runs logged their causes. The blocks that lanes did not reduce within their 1 s account for the uncounted frames. A lane's three threads were only 60% busy,
at 2.9 ms a frame, against 1.3 ms for one thread alone. Waits for the GIL, the event loop and fresh pages are the suspects. The archive took under 1% of a link.
Links fell to 40 to 60% busy late in the surge, while nodes found their partners' disks slow or stopped. That disk is given about 500 MB/s.

## A machine dies in a surge

Virtual time, four machines, two seeds. One dies for good 2 s into a surge of 9 s, and each of the archive's connections narrows to a tenth of a link. Figures are of the other lanes.

| Times the network | Counted; fresh; hits with a copy | p99 to a counted row | Used | Acknowledged in 1 s, from 2 s after the surge |
|---|---|---|---|---|
| 2 | All | 0.9 to 1.0 s | 57, 80% | All |
| 7 | All | 0.9 to 1.0 s | 60, 61% | 88, 90%; 94, 97% before the changes above |
| 20 | All | 1.1 to 1.2 s | 52, 55% | 38, 46%; 44, 62% before |

In the one run that was traced, the dead node's predecessor left its new partner at once, and shared another's for 10 s. Comparing rates for a whole second first
mended one run of the six, and was not kept.

## Peaks are not found ahead of compressing

At 60% hits, compressing takes 35, 51 and 57% of the reducer's time, for frames of 256, 1024 and 2048 pixels a side. So finding peaks first would count every frame only up
to about twice a lane's capacity, and would take that time from pixels, which cannot be replaced. This is arithmetic for the largest frames, not a run:

| Times the capacity | Whole frames are dropped: counted and kept | Peaks first: all counted, and kept | Error bars narrow by |
|---|---|---|---|
| 1.5 | 67% | 42% | 18% |
| 2 | 50% | 12% | 29% |

Results are fresh either way, so it was not built.

## Pixels took the room of rows

On 16 machines with disks of 8 GB, results were 1 to 2.5 s old once the disks were full, at 2% hits. Nearly every node had 490 to 512 MB of room, and rows need 513.
Whole records that were under way could use half of the last reserve, which on disks of 2 to 8 GB is all of the room for rows. With second copies deferred, gigabytes
are under way. The test also ignored what waited to be written, so a burst went past it. Raising the level alone left one virtual run with 55% of its frames counted.

Now whole records leave half of the room for rows, with what waits included. Deferred copies go only to partners that say they have room. Before, each crossed the
network to every full disk in turn, for ever. In virtual time, on four machines at three times the network, one seed:

| The archive | p99 to a counted row | Hits with a copy | Hits acknowledged |
|---|---|---|---|
| Full too | 45% uncounted; now 0.14 s | 6,938; now 6,943 | 2,186; now 2,058 |
| Has room | 2.05 s; now 0.21 s | 7,677; now 8,244 | 2,803; now 2,376 |

## One batch kept every frame from being missing

In the same two runs, `included + missing` ended 9,712 and 3,584 frames short. A node's partners had refused a batch that it had already synced. Such a batch looks like an
acknowledged one whose other holder is silent, so the ledger waited for it, and repair had no room. Seven nodes ended with such batches in one run, and one in the other.
Virtual time gave the same stall in four ways: the partners refuse, the writer refuses, a node that owes copies restarts, or a holder dies before the ledger has heard it.

| Option | Why, or why not |
|---|---|
| Stop waiting after a while | In the fourth way the batch was acknowledged, and its frames would be called missing |
| Repair copies it without its pixels | Two reports of a batch mean two copies of its pixels |
| Repair saves the rows of all that it cannot copy | After a death that is a whole disk's rows, nearly all counted already |
| The ledger saves the rows of those that it waits for | Chosen, and the only one built. Their frames are counted, with pixels on `one` node |

Repair also copied no rows, outcomes or witness while pixels had no room. Now it does.

## What a second reading must match

With a ring of 1 s and a window of 5 s, a full lane read 3,864 frames too late, and saved such pixels. The sender was at fault, but would not have been harmed before.
The lane now keeps the first reading's fingerprint. Lanes with memory to spare also held 1,339 pixel functions, each of which may own its pixels. Only a lane that is 80% full now holds any.
