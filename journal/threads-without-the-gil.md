# Threads that never take the GIL

## The problem

An edge node ended near 460 hits a second, on 2.5 cores, while the rest of its machine lay idle. A save took 0.13 s whatever the load, which is all the credit that a lane gets.
[The node's latency](the-node-s-latency.md) traced that to hand-overs of the GIL. A Python thread needs the GIL back after every system call, and a hit cost fourteen such turns.
A process on these machines manages 4,000 to 5,000 a second.

## The options

| Option | What is known of it | |
|---|---|---|
| Fewer turns, with the same threads | Two releases did that, and reached 460. One turn for each call is the least, which is still about 6,000 a second at the target | Not enough |
| Several nodes on a machine | Four took half as much CPU again for each hit ([logs-on-a-machine.md](logs-on-a-machine.md)), and every command would have to speak of machines | Not built |
| Blocking processes beside the node | 820 to 1,094 hits/s with records made beforehand, but without index, failover or repair, and outside virtual time | Not built |
| io_uring | It cannot take checksums or encrypt, and many containers forbid it | Not built |
| **Worker threads that run only compiled calls** | The event loop keeps every decision, so virtual time tests the same code as before | Built |

The workers are written with numba and not in C, so that installing still needs no compiler.

## The design

A function on the pixels' path is a generator that yields whatever blocks (`net/steps.py`). Called plainly, it runs on the caller's thread, which is what virtual time and the offline readers do.
Offloaded on a real host, the code between its yields runs on the event loop, and each compiled call goes to a worker (`net/compiled/workers.py`).
A worker is a thread that entered a compiled loop when it started, and never leaves it. The two sides share a ring of addresses and two eventfds.

| One call does | Where |
|---|---|
| Reads a whole packet, and takes its checksum while it is in the cache | `socket_loops.py` |
| Writes whole packets | The same |
| TLS for both, through a buffer of 256 KiB, so that a record is no longer a system call | `tls_loop.py` |
| Opens a segment, writes it, syncs it and its name, and times the device | `file_loop.py` |
| The checksums of several batches; a commit's parity | `byte_loops.py` |

One class of connection now serves lanes, partners and the archive. Sealing, trimming and reading old batches still use Python threads.

## Results

A quiet AMD EPYC of 32 hardware threads ran the commits in turn. Every run passed its checks.
The command is `pixel_path --data /dev/shm --cores 12 --lanes-per-edge 4 --warm-up-s 8 --seconds 6`.

| | Before (3c70970f) | After (cfe99bb2) |
|---|---|---|
| Hits/s | 379; 423; 440 | 529; 542; 487 |
| Busy cores of 12 | 7.5; 7.5; 8.2 | 10.8; 11.0; 10.5 |
| Acknowledged, p99 in s | 1.4; 1.7; 1.5 | 0.9; 0.8; 0.9 |
| The archive behind, s | 0.9; 4.6; 1.1 | 1.0; 0.8; 0.8 |
| CPU ms a hit: node | 8.6; 6.4; 7.0 | 7.5; 7.1; 7.6 |
| The same: lanes | 11.6; 11.8; 11.9 | 13.0; 13.3; 14.1 |

With records made beforehand, one run saved 918 hits/s, which is 2.0 GB/s written. So the node is no longer the ceiling, and the cores are.

**A wrong guess** was that a hit would also get cheaper, since a fifth of the node's time had gone into switching threads. It did not. Two hardware threads share a core, so all work costs more once the machine is full:
the lanes' code did not change, and their cost rose by an eighth.

## The other targets

These are single runs on the same kind of machine, at 1796d3bd unless it says otherwise. Every one passed its checks.

| Run | Hits/s a machine | Acknowledged: p50, p99 in ms | The archive behind, s |
|---|---|---|---|
| 8 cores, 375 offered, for 6 s (cfe99bb2) | All | 75, 226 | 0.3 |
| The same, for 20 s | All | 125, 586 | 0.9 |
| The same, with both nodes on one virtual disk | 280. The disk was the limit, at 1.2 GB/s | 549, 8,240 | 1.1 |
| Four machines of 6 cores, 210 offered to each, and one node is killed | All | 77, 186 | 0.4 |
| The same on that one disk, with 80 offered | All | 56, 100 | 0.2 |
| 12 cores, while the host took 0.4 of them | 369 | 422, 1,891 | 1.2 |
| 12 cores, with batches of 8 MiB in place of 2 | 518 | 429, 785 | 1.0 |
| 12 cores, with saves of at most 8 MiB in place of 32, while the host took 0.6 | 423 | 438, 2,482 | 4.1 |

Larger batches did not make a hit cheaper, and smaller saves made the loop busier. In the two slow runs, a pause of the host may have set off the [pacing](a-share-for-rows.md), which was mended afterwards. That was not proved.

## Where a node's time goes, and its roofline

The shares are from `perf` on a busy Ice Lake, applied to the 7 ms that a hit costs on the quiet machine. The last column is one thread of an idle machine, with every byte that must move.

| For one hit of 1.08 MB, with both copies | ms | Least |
|---|---|---|
| Writing two files in memory, and freeing them | 2.0 | 1.3 |
| Python, and waking threads | 1.8 | 0 |
| TLS to the archive | 1.0 | 0.9 |
| Receiving twice, and sending once | 1.0 | 0.6 |
| Checksums and parity | 0.8 | 0.4 |
| Reading for the archive and for trimming | 0.3 | 0 |
| **In all** | **6.9** | **3.2** |

So the node is at a little over twice its roofline. On a real disk a hit cost 6.0 ms, since direct writes need no fresh pages.

**750 hits/s on 12 cores is missed.** It needs 15 ms a hit, and lane and node take 20. These would each save a part, and none was built:

| Step | Would save, ms | Why not |
|---|---|---|
| Writing over the files of trimmed segments | 1.2 | Only on disks in memory, and a file's size would no longer mark its end after a crash ([one-node-s-pixel-path.md](one-node-s-pixel-path.md)) |
| A shared ring from lane to node | 0.6 | A second way for records, for 3% |
| Lending pages to the partner's socket | 0.3 | A buffer that is freed while a paused partner has yet to read it would raise a false alarm of corruption |
| Taking the batch's checksum and parity while the bytes are in the cache | 0.4 | The socket's loop would have to know the format of a batch |

The next ceiling is the event loop, at 0.8 to 1.3 ms a hit. Its profile is flat: apart from its system calls, no function has over 7%.
