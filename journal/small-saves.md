# What a small save costs an edge node

## The problem

At 2% hits, the eight edge nodes of `whole_machine` took 4.2 cores of a Zen 3 for 130 hits a second, three of them on their event loops. Earlier profiles had been flat, and the cure had been to save less often.

All figures here are from a Zen 5 whose other cores were busy, and whose speed drifted by a third from one minute to the next. So variants took turns within one run wherever they could.

## The profile was not flat

py-spy, when it does not pause the process, drops the samples whose stacks change while it reads them. Those are the deep ones. `cProfile` with the thread's own clock counted 183,000 calls a second, in a node that it had slowed.
**A third of its time went into ranking the node's seven peers.** Each answer to a lane asked for the node's `trouble`, which asked for its capacity, which asked how long its partner's syncs take, which ranked all peers to find that partner.
One ranking parsed 40 addresses. With 16 nodes it costs twice as much.

Now the peers are ranked once for each save, and estimates use the last ranking for 0.1 s. In virtual time, a node that saves 20 blocks a second ranked them 230 times a second, and now under 30.

## What the rest is made of

| On the event loop, in ms | Without a pause | After 10 ms asleep |
|---|---|---|
| A timer. In C it takes 0.03 | 0.002 | 0.18 |
| With a call and its reply | 0.10 | 0.72 |
| With a call on a thread | 0.07 | 0.46 |

A loop that wakes has lost its caches, and runs five times as slowly. So the cost follows how often each kind of work is done, and a node does a dozen kinds. With 1,300 frames a second it handled about 600 messages.
A hundred are blocks, 120 are polls, and 60 each are answers to lanes, deliveries to ledgers and second copies.

## Each change

Eight nodes, small frames at 2% hits, and `whole_machine --side 256 --lanes-per-edge 1`.

| Change | A node's loop before | After | How it was timed |
|---|---|---|---|
| Ranking once a save | 0.30 cores | 0.23 | One run each at 3,000 frames/s, with one node under the profiler |
| One more period between saves for each 5% that the loop is busy, up to 60 ms | 0.27, at 15 ms | 0.22 | By turns in one run, at 4,000 frames/s |
| Parity once 4 MiB have come; checksums of up to 2 MiB in place; one timer for the beat, one for gathering, and one waking for a delivery; one state for all of a round's answers | | | Only together with the others, below |

The old rule waited 30 ms once the loop was a quarter busy. It would have spent any gain on more saves. The new one costs the typical acknowledgement about 25 ms on a busy node, and nothing on an idle one.

All of them together halved the function calls of a beam in virtual time, from 702,000 a second to 353,000 ([N3007](bugs/N3007-acknowledgements-slowed-at-10-khz.md)). On real processes the gain is smaller.

## Where the cores of the whole machine go

`whole_machine --data /dev/shm --side 1024 --rates 6600 --seconds 12` has the roles and the rate of the run on 32 cores, with frames that fit eleven. It ran once with these changes and once without, and held the rate both times.

| Cores (on the event loops) | Without | With |
|---|---|---|
| 16 lanes, with the simulated detector | 5.0 (1.4) | 5.0 (1.5) |
| **8 edge nodes** | **2.8 (2.4)** | **2.2 (1.8)** |
| 2 ledgers, and the children of all nodes | 1.1 | 1.1 |
| 2 archive nodes | 0.7 | 0.6 |
| Agents and the store | 0.3 | 0.4 |
| The drill and its link | 0.3 | 0.4 |
| APIs, brokers and workers | 0.3 | 0.3 |
| In all, by the kernel's count | 10.7 | 10.2 |
| Acknowledged, p50 and p99 in ms | 68, 229 | 61, 178 |
| At a viewer | 140, 280 | 103, 287 |

To hold 80% of the reducer's own rate, all that is not reducing must fit 6.4 of 32 cores. With the lanes' loops it takes 6.5 here, and Zen 3 is slower. **So that target is probably missed.**

## What did not help

| Tried, by turns in one run | A node's loop, in cores |
|---|---|
| Letting the loop sleep for 2, 5 or 10 ms between its rounds | 0.21, 0.19 and 0.16, against 0.19. We had hoped for half. But a round holds different kinds of work, and each is cold |
| Saves every 120 ms | 0.19 against 0.22. The viewer would wait 30 ms longer |
| All nodes poll each other at the same ticks of the clock; a quarter as often | 0.205; 0.20, against 0.22. Neither was worth a change to how failures are noticed |
| Huge pages for Python's heap, in the timer's trial above | No gain |

## What stands in the way

A node that saves only eight times a second still takes 0.16 to 0.19 cores here, or 0.24 if it keeps the watermark. Only fewer kinds of message would lower that: one heartbeat between two nodes that carries holdings, health and probes together.
The drill's own host adds a call on a thread to each commit, and reads a file a hundred times a second. We left that alone, so that the benchmark measures what it did.

## A test that these changes tipped

`test_every_link_carries_second_copies_soon_after_a_restart` wants over 171.4 hits a second, and its one run fell from 181 to 171. Five seeds of the world gave 168.5 to 181 before the change, with a mean of 175.4, and 169 to 179 after it, with a mean of 175.1.
So nothing had become slower, and the old code failed one of them too. The test briefly took the mean of five runs. It is as it was again, since [gentler repair](frames-come-first.md#repair-after-a-restart) gives over 190.
