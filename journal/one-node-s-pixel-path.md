# The pixels' path inside one node

## The problem

One committer wrote, synced and made parity for both copies, and the event loop sent and received every second copy. A node
wrote 0.7 to 0.8 GB/s, rows waited behind pixels in each sync, and any hiccup nearly stopped the archive for 2 s. The aim was 4 GB/s on 8 cores.

**It was missed. A node writes 0.8 to 1.3 GB/s, and less on a busy host. It is limited by [turns at the GIL](#the-limit-is-turns-at-the-gil).** All figures are from AMD EPYC.

## What each step costs by itself

One thread of a busy machine, files of 64 MiB, a sync every 4 MiB, two runs.

| | MB/s | CPU ms a MiB |
|---|---|---|
| A file in memory: fresh; reused | 1,450 to 1,600; 3,400 to 4,500 | 0.65 to 0.72; 0.23 to 0.30 |
| ext4 through the page cache: fresh; reused | 510 to 680; 1,340 to 2,220 | 0.85 to 1.58; 0.21 to 0.25 |
| ext4 with O_DIRECT: fresh; after `fallocate`; reused | 1,070 to 1,870; 1,410 to 2,000; 1,620 to 2,540 | 0.11 to 0.17; 0.08 to 0.10; 0.08 to 0.10 |
| Parity: before; compiled, without the GIL | | 0.17; 0.10 |
| TLS, both ends in one otherwise idle process: `ssl`; a compiled loop | 890 to 1,100; 900 to 1,180 | 1.7 to 2.0; 1.6 to 1.9 |

The archive's feed from memory, and reading a lane's packet in one call, were not measured alone.

## In the whole node

`benchmarks/storage/pixel_path.py --beforehand --archives 0`, disks in memory. "None" has only the threads for second copies and compiled parity.

| Five busy cores for both nodes, two runs | Hits/s | The nodes' CPU, ms a hit |
|---|---|---|
| None (one run) | 386 | 3.9 |
| Only four committers | 378, 343 | 4.3, 4.6 |
| Only reused files | 376, 456 | 3.7, 3.0 |
| Only parity after the answer | 409, 397 | 3.8, 3.9 |
| All | 428, 369 | 3.5, 3.7 |
| On ext4, one run each: through the page cache; O_DIRECT | 318; 354 | 4.7; 3.8 |

Only reused files and O_DIRECT stand out from the noise, and only in CPU. With O_DIRECT the two nodes wrote 1.7 GB/s to one
disk that takes 2.1 to 2.2 from four plain writers. Several committers stay because rows need their own, and a slow sync then holds up only its own group.

| Eight quiet cores a node, old and new in turn | GB/s written | CPU ms a hit (on the loop) |
|---|---|---|
| Before (hits of 1.19 MB) | 0.71, 0.84, 0.80 | 4.7 to 5.2 (1.4 to 1.6) |
| After (1.07 MB, with the new coder) | 0.61, 0.88, 0.88 | 4.7 to 6.3 (0.9 to 1.2) |
| After, one run each: one committer; no reused files; with the archive, up to 5.4 s behind | 0.91; 0.83; 0.84 | 4.1; 5.3; 5.0 |
| After, with four logs on a machine (one run) | **1.85** | 6.7 (1.5) |

The new runs had a second cluster on the other half of the machine, and the old ones did not. With real lanes that wait for their
answers, one run saved 229 hits/s, with p99 0.49 s and the archive under 2 s behind. Offered 600, a node acknowledged 200 to 220, and the archive fell 10 s behind.

At its limit a node uses two cores. The GIL was held in about two fifths of the samples, spread over many functions, and handing it over took a sixth
of the CPU. Reno in place of BBR for second copies did not raise the rate, in one run. Several connections for second copies were not tried.

**Where the time goes.** Timers around each step, on six cores a node of a busy machine, with records made beforehand, one run each:

| | |
|---|---|
| Four connections for second copies, against one | 326 and 435 hits/s, against 346 to 452. No gain |
| Never putting copies off | 226 and 452. No clear gain |
| A thread that sleeps for 2 ms runs again after | 4.1 to 4.7 ms |
| A call on the pool waits to start; to be heard by the loop | 3.7 ms; 5.4 to 6.0 ms |
| Making a batch: CPU; on its thread; as the loop sees it | 0.7 ms; 4 to 6 ms; 13 ms |
| An append: CPU; on its thread; as the loop sees it | 3.5 ms; 9 ms; 36 ms |

So the node is neither short of cores nor of a connection. Each change of thread costs 2 to 6 ms, and a batch makes dozens. That points to the GIL, though
its wait was not told from the scheduler's. It favours pixel processes that block and seldom change threads ([logs-on-a-machine.md](logs-on-a-machine.md)).

## Choices

**The compiled TLS loop was taken out**, and later put back (see the last section). It gave the GIL up once a packet and not once in 16 KiB, but it read OpenSSL's
pointer from a private struct of CPython, and no gain was measured. The whole node's figures above still had the loop.

**Reusing files was taken out** (`journal/experiments/reused_files.py`). The page with each old header was erased and synced, so that a scan found nothing.
That withstood power losses, but a program that copied the folder, and had a segment open while it was trimmed, got 0 of its 8 batches. A killed node's
open segment ended in stale bytes, so it could not be told from a damaged one. Reuse saved some CPU and did not raise the rate: 0.83 GB/s without it,
and 0.61 to 0.88 with it. The figures for "All" and "After" above still had it.

**O_DIRECT** takes the whole pages of an append, and the ragged ends go through the page cache. So files keep their exact sizes.
It is used only on ext4, the one file system on which that mix was tested.

**The archive** gives way only once signs of a shortage have come for 1.5 s. Eight slow saves in a row are one hiccup at this rate.

**A busy processor looked like a narrow network**, since the partner's loop answers while its reader lags. Copies were then put off and read back from the disk, which
added work: 119 hits/s against 173 with that turned off, one run each. Now TCP is asked. Under Reno it showed a slow reader in 99% of the
samples, and a link limited by `tbf` was taken for free in 0 to 12%. BBR paces down to a slow reader, and showed it in only 17 to 32%, so under BBR the mistake still occurred.

## The limit is turns at the GIL

A thread gives the GIL up for each system call, checksum and large array operation. If it then finds the GIL taken, it sleeps. On these virtual
machines a woken thread waits 0.1 to 0.15 ms for a core, although most cores are idle. A preloaded library counted the waits. A node took 4,000 to
5,000 turns a second, 14 for each hit, with about four threads waiting at any time. Its event loop waited for half of the time.

**The proof:** with that library making waiters spin, the same code saved 740 to 950 hits/s in place of 270 to 330, on 5.3 cores in place of 1.5.
A machine that wakes threads sooner should therefore do better. None was at hand.

Three more limits stood behind it.

- **Sealing and trimming were serial**, at 0.12 s for a segment of 64 MiB, or 250 hits/s. Above that the disk filled.
- **TLS took a turn for each 16 KiB**, at both ends.
- **Under BBR a busy connection counted as a full network**, so nearly half of the second copies were put off and read back.

Eight cores a node, records made beforehand, no archive. Each figure is the range of the single seconds of **one run**, with other work on the machine
that moved results by about a quarter. From the third row to the seventh, each includes those above it.

| Change | Hits/s | |
|---|---|---|
| None | 254 to 388 | The disk held up to 4.2 GiB and rose, where trimming aims at 3 |
| Eight segments sealed and trimmed at once | 258 to 377 | It stayed at 3.1 to 3.4 |
| All queued copies in one `sendmsg` | 238 to 314 | No gain by itself |
| Batches copied and synced together | 279 to 422 (two runs) | They keep their size |
| No copy of a lane's record | 327 to 424 | |
| Checksums, parity and reads of tables in one compiled call each | 373 to 573 | |
| Small sends and reads keep the GIL | 367 to 563 | No clear gain by itself |
| Only bytes that have waited 0.06 s show a full network: without; with | 342 to 600; 378 to 623 | Copies put off: 40 to 50 a second; none |
| With the archive, at 375 offered: `ssl`; the compiled TLS loop | 381; 351 | The archive was 5.7 s; 1.1 s behind |

The TLS loop still reads a private pointer, so it is used only on CPython 3.11 to 3.14, and only if a trial connection is found in the expected place.
At first it crashed 3.13.16 on a socket that had dropped its TLS state. It has since run on all four, with peers that were killed, paused and cut in mid-packet.

| Tried and not kept, one run each unless it says otherwise | |
|---|---|
| A switch interval of 20 ms; 0.1 ms; 0.02 ms | No gain; about a quarter more before the changes above; no gain. With real lanes afterwards, 0.2 ms gained nothing |
| Batches of 16 MB | 444 to 515. But each would cross the link in one piece, and be read whole for one frame |
| Reno; `SCHED_BATCH`; a pool that reuses its warmest thread | Within the noise |
| With real lanes: time slices of 0.3 ms; 35 ms between batches | 390 to 498; 370 to 504. Runs without either gave 305 to 448 |
| Four connections for second copies (`journal/experiments/several_copy_connections.patch`) | 162, 117, 254, against 194, 111, 259 with one |
| A window that aims at 0.3 s in place of 0.15 | 444 against 390 once, but 162, 117, 254 against 194, 147, 258 |

**With real lanes**, on eight cores and without an archive, 375 hits/s were held for 10 s with p99 0.21 s, in one run. Offered 460, it saved 390.
A hit took 7.2 ms in the lane and 5.1 in the node, so the roofline of eight cores is 650. Two fifths of the node's time went into writing
and freeing files in memory, and a fifth into TCP.

**Old and new in turn gave far less.** That machine's host was oversubscribed: its cores waited for 8 to 63% as long as they ran, and a lane took 12 to 14 ms a hit.
The new code still had four connections, as it did in the paragraph above.

| Hits/s on eight cores, 5 s after 4 s of warm-up | Before (6d037b4a) | After (1faba3ba) |
|---|---|---|
| Real lanes that wait for answers, no archive | 123, 164, 206 | 194, 147, 258 |
| Records made beforehand (four of these runs gave no check result) | 93, 219, 219 | 198, 142, 322 |
| Real lanes, with the archive | | 163, 151, 249, and at most 1.2 s behind |
| The same, with 375 offered | None ended in 42 s | One did not either; 170; 176 |
| Twelve cores and three logs, with the archive | | 271, 224, 432, and 6 to 11 s behind |

So these runs show no gain beyond their spread, and 600 is missed. An overloaded lane takes twice the CPU for each saved hit, probably for the fresh memory
of the records that it holds. Each process has its own GIL, so several logs remain the way to more ([logs-on-a-machine.md](logs-on-a-machine.md)).
