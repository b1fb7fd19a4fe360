# The redesign of sending

## The problem

Offered the brief's 375 large hits a second, a machine of 12 cores saved 133 to 208, with waits of 16 to 20 s. At 2% hits, release 0.6.0 saved
2,900 frames a second where 0.5.0 had saved 7,900. A review of the code found three causes.

- Every raw frame was hashed twice, to notice a reused buffer (N2018).
- A block's state was its membership of 14 containers. One of them, the queue of blocks to be sent again, was hidden from the reducer (N2104).
- The lane guessed at congestion from eight signals, and could not tell full processors from slow disks. So it went on making records that it then dropped (N613).

## What was built

| Part | Rule | Where |
|---|---|---|
| Loans | A sender promises not to write to its pixels until the lane returns them, so nothing is hashed | `edge/loans.py` |
| States | A block has one of twelve, and one function changes it, by a table | `edge/sending/block.py`, `holdings.py` |
| Credit for pixels | For each connection, the bytes that its whole way carries in a target time | `edge/credit.py` |
| Credit for rows | The same for raw frames. For a lane on the node's machine, its share of the cores | The same |
| Admission | Oldest first, behind the opening of the newest period. In an overload, shallowest first. None while a record waits for a node that lacks processor time | `edge/sending/send_order.py`, `outbox.py` |

Deleted: the lane's windows and routes, its test of its own event loop's lateness, the guesses at hit rate and risk before sending raw, five of the seven
orders of sending, and the eviction of records with its inspection of callers' closures. The lane still decides that a node has stopped, which no node can tell it.

## Choices

**Loans are a promise, and the ring is built on them.** A ring as the only way would have made the simulator copy 8 MB for each blank, and gateways copy what
ZeroMQ has already received. Copying a caller's own arrays in place of hashing them twice was not tried.

**A full ring gives up its least useful block, and not the newest.** Dropping whatever arrives while it is full thins every slice alike, and no result is then fresh beyond twice the capacity. That is reasoning, not a run.

**The node needs the lane's word on when a block left.** Its own view misses the queue in the network and before its intake thread, which is where raw frames wait.
So each block says when it left, by the node's clock, and how much was unanswered then. The allowance is those bytes times the target over the time taken, as in FAST TCP.
A cap from storage's own measure of its rate was planned, and dropped so that there is one controller.

**Blocks that are not admitted are not dropped at once.** No work is spent on them, and they go first when memory is needed. But they stay until their window ends,
since they are saved if the surge ends in time. Dropping them at once would cost up to a window of frames in each surge, and would free only memory that nobody has asked for. It was not built.

**Eviction is gone, and that costs pixels in one case.** A sender of pixel functions whose surge overflowed the lane's 4 GiB, but not its own ring, lost nothing in 0.6.0. Now it loses those pixels, and the frames are still counted.

## What failed on the way

| Attempt | What happened |
|---|---|
| Shallowest first, with one stretch a period and nothing else | At 0.6 of the rate some blocks waited 4.3 s, against a limit of 0.1 s: the lane kept going back for single old ones |
| A lead of 1 to 4 blocks' depth for new blocks | The longest wait was 0.2 to 4.6 s, with no trend |
| A lead by rank: a new block goes first if it is among the 8, 16, 32 or 64 shallowest | 4.6, 2.2, 3.2 and 0.08 s. The last was kept. The hit rate of the kept frames was within 1% in all |
| That lead within the openings too | At ten times the capacity, new frames pushed aside the opening that was being finished. Places in a pulse train were kept up to 101 times, where the mean was 60 |
| Periods of random length | See [N670](bugs/N670-an-overload-keeps-in-step-with-a-pattern.md) |
| Holding the reducer back only for a healthy node | In the model at ten times the load, the starved node was overdue and so not healthy. The machine saved 37% of its best |
| Sending a record elsewhere after 1 s, though its node was saving others and short of processors | 82% in that model, against 107% without. The model's capacity is 110% |
| Letting a record wait 0.1 s before it holds the reducer back | No gain in that model. It was not tried on real cores |
| Shrinking an allowance at once on any late answer | On a busy host, one late blank took it from 2.5 MB to 8 KB. It now does so only for raw frames, or when a disk or network is the limit |
| Taking 0.35 s of silence for a stopped node on a full network | Heartbeats came up to 0.85 s apart, and a test sent 28 blocks again where it now sends 7 |

## Measurements

These are **single runs** on a quiet machine of 32 Zen 3 cores, in this order, so they rank the variants only roughly. Earlier runs also paid more for fresh memory.
The command is `pixel_path --data /dev/shm --disk-gib 12 --cores 12 --lanes-per-edge 4 --warm-up-s 8 --seconds 7`, and all but the first add `--hits-per-s 1200`.
[The trial's patch](experiments/reducer-scheduling.patch) has the variants.

| Variant | Hits/s | Busy cores of 12 | CPU ms a hit: lane, node |
|---|---|---|---|
| Lanes that wait | 207 | 5.5 | 12.2, 15.4 |
| Overloaded | 241 | 6.0 | 13.7, 11.7 |
| Reducers at `SCHED_IDLE` | 336 | 6.6 | 12.9, 6.8 |
| Reducers at niceness 10, with time slices of 20 ms | 380 | 7.1 | 12.7, 6.2 |
| The reducer is never held back | **108** | 9.8 | **72.7**, 21.6 |
| A target of 0.4 s. Storage took the loopback for a full network 39% of the time, which ends the holding back | 152 | 5.9 | 27.8, 11.9 |

So admission ends the collapse: an overloaded lane spends 14 ms on a saved hit, and not 73. **It does not reach the target of 750, and half of the cores lay idle.**
A block took 0.2 to 0.3 s through the node although no disk or network was short, so a window of 0.15 s stayed near its floor. And a record that had missed its turn held the
reducer back without being sent. The second was fixed after these runs. The first was tried, with a target of 0.3 s while the node waits for cores,
and undone. These are single runs on two machines of 6 cores of a busy host, with 2 lanes each:

| Target | Lanes that wait | 700 hits/s offered |
|---|---|---|
| 0.3 s | 233 hits/s; the limit was "network" 40% of the time | **24** and **21**; "network" 100% |
| 0.15 s | 257 hits/s; "network" 7%. That was an earlier commit | 157 while the host took 1.6 cores of each machine, and 272 while it took 0.1; "network" 0% |

With more bytes under way, storage takes the loopback for a full network, and the machine collapses ([N2300](bugs/N2300-a-lack-of-cores-passes-for-a-full-network.md)).
The runs with 21 and 272 also held the reducer back under that limit, which did not help and was not kept. So the window can be widened only once that bug is fixed, or the node answers sooner.

The two scheduling policies were not kept. One run each does not prove them, a lower priority has cost frames before, and at 2% hits the second saved 5,670 frames a second against 6,281.
They are the first thing to time properly. In a small test on a busy host, light threads beside eight busy ones waited 0.92 of a core by default, 0.10 beside `SCHED_IDLE`, 0.40 beside long slices, and 0.22 with niceness too.

| On the same machine, one run each | Result |
|---|---|
| `whole_machine --shares 0.8 --seconds 12`, while the host took 3.8 cores | 6,281 frames a second of 8,600 offered, and fresh 64% of the time. The reducer alone did 10,755. Release 0.6.0 had saved 2,700 to 3,300 on other days |
| The surge on links of 160 Mbit/s | Always fresh, every frame counted, and every hit had a copy. But acknowledged pixels took 52% of the network, against a target of 80% |
