# The pixels' path inside one node

## The problem

One committer wrote, synced and made parity for both copies, and the event loop sent and received every second copy. A node
wrote 0.7 to 0.8 GB/s, rows waited behind pixels in each sync, and any hiccup nearly stopped the archive for 2 s. The aim was 4 GB/s on 8 cores.

**It was missed. A node now writes 0.9 GB/s, and what holds it there was not found.** All figures are from AMD EPYC.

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

`benchmarks/pixel_path.py --beforehand --archives 0`, disks in memory. "None" has only the threads for second copies and compiled parity.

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

**The compiled TLS loop was taken out** (`experiments/tls_loop.py`). It gave the GIL up once a packet and not once in 16 KiB, but it read OpenSSL's
pointer from a private struct of CPython, and no gain was measured. Nodes use plain `ssl`. The whole node's figures above still had the loop.

**Reusing files was taken out** (`experiments/reused_files.py`). The page with each old header was erased and synced, so that a scan found nothing.
That withstood power losses, but a program that copied the folder, and had a segment open while it was trimmed, got 0 of its 8 batches. A killed node's
open segment ended in stale bytes, so it could not be told from a damaged one. Reuse saved some CPU and did not raise the rate: 0.83 GB/s without it,
and 0.61 to 0.88 with it. The figures for "All" and "After" above still had it.

**O_DIRECT** takes the whole pages of an append, and the ragged ends go through the page cache. So files keep their exact sizes.
It is used only on ext4, the one file system on which that mix was tested.

**The archive** gives way only once signs of a shortage have come for 1.5 s. Eight slow saves in a row are one hiccup at this rate.

**A busy processor looked like a narrow network**, since the partner's loop answers while its reader lags. Copies were then put off and read back from the disk, which
added work: 119 hits/s against 173 with that turned off, one run each. Now TCP is asked. Under Reno it showed a slow reader in 99% of the
samples, and a link limited by `tbf` was taken for free in 0 to 12%. BBR paces down to a slow reader, and showed it in only 17 to 32%, so under BBR the mistake still occurs.
