# N2321: narrow networks still delay rows

**State.** Open. It is what is left of [N616](N616-rows-waited-behind-pixels.md) on real processes.

**Rank.** 2

**Found by.** A model that ran the audit after the redesign of sending.

**How it showed.** `slow-disks` passes on SQLite, with a longest wait of 0.93 s. `narrow-network` still fails its limit of 2 s. These are single runs, on four cores of a busy host:

| Second copies go under | Longest wait to be counted: etcd, SQLite |
|---|---|
| Reno, as now | 4.08 s, 2.18 s |
| BBR, as before | 4.20 s, 2.66 s |

The run with Reno on etcd also held one result for fresh 0.14 s too long. The run with BBR on etcd also showed 53 hits with two copies long before so many were acknowledged. Both were traced later, and neither is a wrong answer:

- **The late turn to stale is [N644](N644-client-turned-stale-late.md).** It came again, by 0.10 s, while the audit's process stalled three times in 0.1 s. The client handed the result over with its true age, and as stale.
  In 1,200 tries beside one busy thread on full cores, the worst delay that the audit's record of stalls missed was 43 ms. The thread had waited 37 ms of those for a core.
- **The two copies were real.** The check takes an acknowledgement to follow the second copy within 2 s. A further run polled the edge nodes' files every 0.1 s. Two of 3,210 hits lay on two nodes for 6.6 s
  before their lane heard of it, which it did as a third node got them. None of 5,735 results was ahead of the files by more than one poll, and no acknowledgement by over 0.5 s.
  The first run's record is gone, so its 53 hits are explained by likeness. The check is unchanged.

A drill of four edge machines behind links of 160 Mbit/s, with a surge of five times that, missed four targets. Two such drills ran at once, on 16 quiet cores each:

| | Fresh (99%) | Counted (99%) | Acknowledged pixels, of the network (80%) | Hits with a copy (95%) |
|---|---|---|---|---|
| Reno | 98.9% | 95.9% | 75% | 89.6% |
| BBR | 97.9% | 96.9% | 73% | 91.7% |

One node's second copies took 9 to 17 MB/s of its 20 during the surge, and 18 afterwards. The archive took at most 2.

**Cause.** Rows waited in the same queue as pixels, and lost packets with them. Each also left every node eight times, on its way to the ledgers.

**Fix.** In part. Pixels are paced, and the ledgers get a compressed stream ([a-share-for-rows.md](../a-share-for-rows.md)). Rows now cross in 0.1 to 0.4 s.
The audit's plan has since passed twice, failed narrowly on copies shown early once, and failed by far on four starved cores. There the lane's reducer was behind, and the network was not.
The drill now meets four of its six targets. It counts 88% of the frames, and 71% of the hits keep a copy.
A later run of the plan, on five cores of a busy host, lost no block and missed the limit of 2 s by 0.21 s.
The plan has since passed twice, with 1.49 and 1.45 s, the second time without [counting first](N3861-counting-first-cost-pixels.md).
The drill at two fifths of its rate and link, on eight full cores, was fresh for 99.9% of the time, and acknowledged pixels took just under 80% of the network. It counted 93% of the frames, and 82% of the hits kept a copy.

**Test.** The expected failures in `tests/edge/test_narrow_network.py`. `tests/net/test_pacing.py` guards the pacing.
