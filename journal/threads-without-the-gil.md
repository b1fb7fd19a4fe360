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
