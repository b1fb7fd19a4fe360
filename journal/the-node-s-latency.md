# The node's latency

## The problem

Offered the brief's surge, a machine of 12 cores saved about 200 hits a second, and left 7 cores idle. Its archive fell 3 to 14 s behind, where 0.6.0's
had been 1.4 s behind. Nobody knew why. So `pixel_path` now notes when each block passes five points, how long each role's threads wait for a core,
and what each node takes to be its limit (`benchmarks/storage/pixel_trace.py`).

All figures are for 2048 x 2048 frames at 60% hits, with four uneven lanes a machine, disks in memory, and the archive pulling over TLS. Unless it says otherwise, each is
**one run** of 5 s on a quiet machine of 32 Zen 3 cores, and passed every check. Runs on the busy development machine were useless: its hypervisor took up to half of the cores.

## Why the cores were idle

A lane may have only as much unanswered as is saved in 0.15 s. A save took about that long **whatever the load**: 70 ms until one disk had it, 40 more for the second, and 20
for the answer. That held with records made beforehand, and nine cores idle. So the window could not grow, and the lanes' reducers waited with nothing wrong anywhere.

The disk was not slow. Writing 7 MB took 11 ms, but the same call took 24 ms as seen from the event loop, and a checksum of 1 ms took 13. Samples of the loop's thread found it asleep
in `epoll` for only 9% of the time, and waiting for the GIL for 35%. A batch passes through about twenty rounds of the two nodes' loops, and each round took 3 to 6 ms.
This kernel also packs threads onto few cores, and does not preempt a system call. So a thread that is handed the GIL often waits behind one that copies megabytes.

Three of the node's own guesses then made it worse.

| The guess | What it did | Now |
|---|---|---|
| A slow commit means a saturated disk | It was true 63 to 96% of the time on a disk in memory | Only syncs and direct writes are timed, less the time that the thread ran or waited for a core. On a disk in memory it is 0%. On the machine's virtual disk it was 100%, rightly |
| Bytes that wait in a socket mean a full network | BBR paces down to a slow reader, so it was true 30% of the time on loopback. Second copies were then put off, and read back | Second copies go under Reno: 0%, and 265 hits/s in place of 209 |
| A slow save means that the archive should give way | After 1.5 s of any shortage the archive took one fetch, and rested eight times as long. It went on only once half of the disk was full. That is one cause of the lag of 3 to 14 s | Deleted. A pull waits only for a full network, or if it must read from a disk that is behind |

The writer also guessed from a copy's wait whether its partner's disk was behind. The partner now says so itself.

A first way of timing the device counted all the time for which the writing thread slept. That includes waits for the GIL, and whatever the hypervisor takes during a copy:
on a busy host, a disk in memory was still "behind" for 70% of one run.

## Who runs first

Lanes wait for answers, and second copies go under Reno. The first column is before [the redesign of sending](sending.md), and the second after it, with the chaining loop of the next section.

| The edge node's threads | Hits/s; busy cores of 12 | Hits/s; busy cores | Their wait for a core, ms a hit |
|---|---|---|---|
| As any others | 265; 5.1 | 313; 5.8 | 4.9; 4.3 |
| A slice of 0.1 ms, which needs no privilege | 312; 6.0 | | 3.7 |
| As any others, but reducers at `SCHED_IDLE` | 330; 6.6 | | 2.9 |
| **That slice, and a niceness of -15** | 367; 7.4 | 405; 8.0 | 2.4; 2.1 |
| `SCHED_RR` | 387; 8.4 | 464; 10.0 | 0.1; 0.1 |

`SCHED_RR` was best both times, and was not chosen. A node compiles kernels when it first starts, and a thread of it that spins would stop the ledger, the agent and Stop on its core.
`SCHED_IDLE` would starve reducers beside any other busy process, and a reducer that holds the GIL would then stall its lane's loop. Without the privilege a node gets only the slice.
The service file grants it. The ledger keeps its priority, and indexing workers give way to it instead ([N2022](bugs/N2022-workers-starve-the-ledger.md)).

## What did not help

The guess was that uvloop, which gives the GIL up several times a round, made the rounds slow. [A loop that runs a whole chain of callbacks in one round](experiments/chaining_loop.patch) should then have halved the latency. It did not move it.

| Two at a time, on 6 cores a machine, with records made beforehand | Hits/s | p50 for one disk, the second and the answer, in ms |
|---|---|---|
| uvloop; the chaining loop. The host was busiest during these two | 253; 222 | 74, 45, 17; 71, 52, 10 |
| The chaining loop with a switch interval of 5 ms; with checksums on the loop and parity within the write | 317; 369 | 97, 61, 20; 81, 59, 27 |
| The chaining loop with an interval of 0.2 ms; asyncio's own loop, polling at most every 0.5 ms | 387; 432 | 79, 50, 19; 94, 57, 27 |

The rates rise down the table as the host grew quieter, so only the two of a row compare. With real lanes the chaining loop gave 313 against 288, which is within the spread of such runs.
asyncio's loop and the work done in place each deserve a proper comparison. A target of 0.3 s for the lanes' credit gave 387 against 405: the waits grew with it. So a queue does form in the node,
and its rate is not limited by the window alone.

Fetches of 16 MiB for the archive, in place of 4, gave 471 hits/s against 458 with records made beforehand, and a lag of 0.8 s against 1.6. They were kept.

On a full network, repairing what a node finds alone at its start with rests between acknowledged 184 hits a second after a restart, against 170. It was left out, since it halves the
speed at which a last copy is repaired there. [It was taken later](frames-come-first.md#repair-after-a-restart).

## Where that leaves the targets

| | Target | Seen | Roofline of these cores |
|---|---|---|---|
| 12 cores | 750 hits/s at 14 ms | 405, at 13.2 ms in the lane and 7.1 in the node; the archive 0.9 s behind | 590 at that cost; 1,070 at the 11.2 ms that a hit needs |
| 8 cores, 375 offered | All, with p99 0.25 s | 338, with p99 3.1 s; the archive 0.7 s behind | 395; 714 |
| 12 cores, both nodes on one virtual disk, with the slice only | | 228, with the disk as the limit: 1.0 GB/s in all | |

**Both targets are missed.** The first two rows had the chaining loop. One node ends near 460 hits/s on these cores even with records made beforehand, on 2.5 cores. Of that time, 61% is the kernel's:
21% goes into waking and switching threads, 11% into TCP's copies, and 6% into the copy to the file. Python takes 15%, TLS 8% and checksums 6%. So a shared ring, `vmsplice` and reused files could each save under a tenth of the
node's time, and none was built. The next step is fewer changes of thread: a process that takes a lane's record, writes it and copies it with blocking calls, as in [logs-on-a-machine.md](logs-on-a-machine.md).

## Against 0.6.0

8477ec65 and 0147435f took turns on the quiet machine. Every run is given in order, and every one of `pixel_path` passed its checks.

| | 0.6.0 | Now |
|---|---|---|
| The reducer alone at 2% hits, frames/s | 11,579; 11,657; 11,845 | 11,321; 11,598; 11,160 |
| `whole_machine --shares 0.8 --seconds 12`: saved a second. No run held the rate | 3,277; 3,251; 3,334 | 7,096; 7,345; 6,946 |
| The same: capture to viewer, p99 in ms | 1,685; 1,343; 1,191 | 701; 642; 1,043 |
| `pixel_path --cores 12 --lanes-per-edge 4 --warm-up-s 12 --seconds 10`: hits/s | 235; 198; 247 | 330; 439; 329 |
| The same: acknowledged, p99 in s | 6.4; 4.1; 6.2 | 3.2; 1.2; 4.1 |
| The same: CPU ms a hit, lane and node | 22.4; 22.4; 22.0 | 21.1; 19.9; 21.3 |
| The same: seconds that the archive fell behind | 1.3; 18.4; 1.2 | **7.2; 2.7; 6.2** |
| With `--cores 8 --hits-per-s 375 --warm-up-s 6`: hits/s | | 352; 369; 350 |
| The same: acknowledged, p99 in s | | 3.4; 2.2; 2.9 |
| The same: seconds that the archive fell behind | | 1.3; 0.6; 1.4 |
| 12 cores on the machine's virtual disk, for 5 s | | 295 hits/s; p99 5.2 s; the archive 0.9 s behind |

So the archive's giving way was not the whole cause of its lag ([N2320](bugs/N2320-the-archive-still-falls-behind.md)). And 0.6.0 has that lag too, in one run of three, so the later fixes did not bring it.
Offered 700 on 6 cores, with a credit of 0.4 s, a machine saved 352 hits/s on 6.0 busy cores in one run, and dropped the rest. That is more than two of the runs on 12 cores saved, so more cores still give next to nothing.
