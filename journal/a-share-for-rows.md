# A share of a full network for rows

## The problem

On a network that was too narrow for the pixels, frames waited 2 to 8 s to be counted, although their rows have connections of their own ([N2321](bugs/N2321-narrow-networks-still-delay-rows.md)).
We had assumed that rows waited behind second copies. The kernel's counts for each connection showed more. This is the audit's `narrow-network`, whose ports pass 500 kB/s each way:

| On one node's way out | kB/s | Round trip | Waiting in the socket |
|---|---|---|---|
| The log, to each of two ledgers | 150 to 160 | 0.11 s | Up to 180 kB |
| Pixels that the archive pulled | 206 | 0.10 s | 1.4 MB |

- **Every row left each node eight times.** A log holds it once ahead of its pixels and once with them, it holds the partner's rows too, and two ledgers follow it.
- **The archive took its share as TCP deals it out.** The node held back new pulls, but not the megabytes that it had already given to the socket.
- **The queue was always full,** so one packet in eight was dropped. A small packet that is dropped costs 0.2 s or more.

## What was built

**Pixels are paced** (`net/transport/pacing.py`). A connection that carries them reads its round trip from TCP fifty times a second. Once that has shown a queue for 0.4 s, the kernel paces it so that the queue stays at 20 ms.
Rows, commands and the ledgers' connections are not paced, so they take what they need. The archive's pulls are paced in the same way, and aim at 5 ms while second copies are behind.
Copies keep at least half of what the full path gave them, and pulls a twentieth. A delay that outlasts that half for 3 s is taken to have another cause, and is left out.

**A follower gets one compressed stream** while the network is full (`storage/feed.py`). Its window is 4 MiB, so the second sight of a row costs a few bytes. The ledger's code did not change.

**A copy's time limit begins when those before it are answered.** After a sudden narrowing, copies timed out in the queue of a healthy connection, arrived all the same, and were sent again.
Results then showed two copies seconds before the lane heard of them.

**A partner that was only silent is used again as soon as it answers.** It used to be avoided for 3 s, during which another node's link carried the copies of two.
On sixteen machines whose hosts paused them now and then, nodes received between 31 and 81 MB/s.

## Options that were not built

| Option | Why not |
|---|---|
| Marking rows for priority (DSCP, `SO_PRIORITY`) | The queue is in a switch, which may ignore the mark |
| A small socket buffer for pixels | It bounds the queue without measuring anything. But Linux caps it at 208 kB by default, and setting it ends autotuning for good |
| BBR for second copies | It failed the same plan with 2.7 and 4.2 s, and takes a slow reader for a narrow network |
| The partner reports only a batch's id | It would halve the log's traffic on any network. But the ledger would have to keep every table until its second report, and fetch it if the writer died |

## Results

These are single runs of the audit's plan on SQLite, on eight cores of a busy host.

| | Longest wait to be counted, s | Stale results | Packets dropped at the three ways out |
|---|---|---|---|
| Before | 4.9; 7.9 | 61%; 68% | 1,267 |
| With pacing and compression | 3.7; 2.6; 2.0 | 32%; 20%; 20% | 350 |

Rows then crossed the network in 0.1 to 0.3 s. The rest of those waits was in the lane, before the frames were reduced.

On a quiet machine that ran three other drills at once, at 1796d3bd:

| | Result |
|---|---|
| Four machines behind 160 Mbit/s, at five times that | Fresh 99.9%, and acknowledged pixels took 90% of the network. They were 98.9% and 75%. But 88% of the frames were counted and 71% of the hits kept a copy, where they had been 96% and 90% |
| The audit's plan, twice, on four hardware threads each | One passed, with 1.3 s. The other failed with 22 s, and lost 38 blocks. Its record was not kept |

Pacing at first began after 0.08 s of delay. A reader that waits for a core delays its acknowledgements as much, and an archive node's copies were then held to 44 MB/s on loopback.

The first floor followed the lowest rate that was seen. One stall then held a node's copies to a fifth of the link for seconds, so it now follows the highest.
In a model of one queue, pulls that aimed at 8 ms with the copies' gain still took 13% of the path after 5 s. The gain is now relative to the aim.
