# N2321: narrow networks still delay rows

**State.** Open. It is what is left of [N616](N616-rows-waited-behind-pixels.md) on real processes.

**Rank.** 2

**Found by.** A model that ran the audit after the redesign of sending.

**How it showed.** `slow-disks` passes on SQLite, with a longest wait of 0.93 s. `narrow-network` still fails its limit of 2 s. These are single runs, on four cores of a busy host:

| Second copies go under | Longest wait to be counted: etcd, SQLite |
|---|---|
| Reno, as now | 4.08 s, 2.18 s |
| BBR, as before | 4.20 s, 2.66 s |

The run with Reno on etcd also held one result for fresh 0.14 s too long. The run with BBR on etcd also showed 53 hits with two copies long before so many were acknowledged. Neither was traced.

A drill of four edge machines behind links of 160 Mbit/s, with a surge of five times that, missed four targets. Two such drills ran at once, on 16 quiet cores each:

| | Fresh (99%) | Counted (99%) | Acknowledged pixels, of the network (80%) | Hits with a copy (95%) |
|---|---|---|---|---|
| Reno | 98.9% | 95.9% | 75% | 89.6% |
| BBR | 97.9% | 96.9% | 73% | 91.7% |

One node's second copies took 9 to 17 MB/s of its 20 during the surge, and 18 afterwards. The archive took at most 2.

**Cause.** Not traced. Rows have a connection of their own, but no share of the link: they wait in the same queue as pixels, and lose packets with them.

**Fix.** None.

**Test.** The expected failures in `tests/edge/test_narrow_network.py`.
