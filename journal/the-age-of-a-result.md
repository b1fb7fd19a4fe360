# The age of a result

## The problem

A result's `age_s` is an upper bound, and no two machines' clocks may be compared for it. Under load, release 0.7.0 overstated it by 0.5 s, and 93% of the results that it marked stale were truly fresh.
The watermark trailed the detector by 0.44 s more, and on 16 machines transitions took in up to 0.35 s of settled frames.

## Where the time goes

Every process of a drill wrote down when each frame passed it, by the one clock of the machine. This is the table of `system.whole_machine` with two edge nodes and four lanes on seven busy cores, at 2,500 frames a second, in ms since capture.

| Release 0.7.0 | Median | Slowest 1% |
|---|---|---|
| The agent has counted the frame | 16 | 37 |
| Its watermark has passed it | 189 | 400 |
| Two edge nodes keep that | 193 | 405 |
| The ledger has heard it | 198 | 413 |
| A result has it as captured | 209 | 429 |
| Meanwhile, the frame is acknowledged | 225 | 984 |
| A viewer sees it included | 395 | 596 |

The last two rows are the drill's own figures. A lane that is behind takes its newest frames first, and a viewer sees only how many are included, so the slowest 1% of the two are different frames.
The API and the viewer add 4 and 3 ms. **So the store and the API are not the trouble.** The time is in the lanes, and in the watermark's wait for evidence.

## Tying the writer's clock to the reader's

The old bound knew only that a value is made after the one before has landed. That adds a period of commits and a period of reads, at each of two hops, and both grow when a loop is busy.

| Option | Outcome |
|---|---|
| The writer says how long it has waited since its last commit | Not built. It removes the wait, but every value still pays for the latest read and the latest confirmation, which are late on a busy loop |
| Read the beat on a thread | Not built. It removes one of the four terms, and virtual time could not test it |
| The reader asks the writer for its clock | Not built. It needs a new path from every API process to the leader, and the old bound as well for when that is cut |
| **Each landing ties the two clocks, and the closest tie is kept** | Taken. It costs four numbers in each value, and no message |

A read that has not seen a value began before the writer heard that it had landed. Among the dozens of such pairs in a second, some are a millisecond or two apart, however busy both sides are.
A tie is discounted by 1% of its age, so the writer's clock may run that much faster. A slower or halted writer only makes ages higher. If the reader's own clock halts, a tie dates a value after its arrival, and is dropped.
A tie lasts for one tenure, since a store that loses commits ends every lease. Values of release 0.7.0, and the first of a tenure, get the old bound.

`ledger.freshness` gives the ledger half a core. This change alone, switched off and on in one tree, one run each:

| | Fresh | Stated age: median, slowest 1% | True age |
|---|---|---|---|
| At rest, without | 100% | 0.27, 0.43 s | 0.10, 0.18 s |
| At rest, with | 100% | 0.10, 0.18 s | 0.06, 0.12 s |
| A move every 2 s, without | 91.3% | 0.74, 1.14 s | 0.30, 0.52 s |
| A move every 2 s, with | **100%** | 0.44, 0.73 s | 0.28, 0.51 s |

What is left is the time between two readings of the counter, since no frame rate is assumed, and the part of the ledger's step that comes before it works out the age.

The first event of a stream now carries the time at which its request arrived. A viewer dates that event by its request, so the API's check of the store used to count in every later age of that stream. This was not timed by itself.

**Proof.** `tests/ledger/test_age_bound.py` draws writers with drifting clocks, takeovers, unheard commits, skipped values and pauses at every step. `tests/sim/test_ages.py` runs whole clusters with faults and drift, once with tenures
that say nothing of their clock. Reading the chain for this found [N3641](bugs/N3641-inherited-watermarks-were-too-young.md).

## The watermark's wait for evidence

A steady epoch follows saved frames, which are dated by the quickest save that the agent has *found*. **We guessed that saves were slow, wrongly.** The quickest took 20 to 40 ms. It was the finding that took 100 ms more:
the agent searched each node's index and fetched the batch from its disk, and a node that is short of time makes all readers wait for 0.1 s.

A node now remembers the highest frame of each run, and how long ago it saved it. The index is the fallback, for a node that has saved nothing new for 0.25 s or runs release 0.7.0. The rule for what is evidence is unchanged.

| In the drill above, one run each | Before | After, on busier cores |
|---|---|---|
| Saved frames are dated late by | 135 to 155 ms | 27 ms |
| From capture to the agent's watermark: median, slowest 1% | 189, 400 ms | 87, 187 ms |

## Transitions

A transition takes in what the watermark trails by when the motor starts, and then the time to see it at rest. These are 60 moves in virtual time, with store syncs of 10 ms and an instrument whose answers take random times.
The figures are the mean and the worst, in ms of settled frames. Each row adds one change to the row above, and rows marked * had 20 moves.

| Mean round trip to the instrument | 0 | 10 ms | 30 ms |
|---|---|---|---|
| Release 0.7.0 | 53, 71 | 134, 191 | 195, 369 |
| The newest frame from memory* | 49, 62 | 122, 154 | 203, 300 |
| Read every 5 ms while a command is under way* | 28, 49 | 129, 172 | 200, 345 |
| End the epoch after the reading that clears the move, not before it | 16, 38 | 85, 137 | 177, 262 |
| Ask for saved frames at every turn meanwhile | **17, 35** | **69, 135** | **146, 254** |

Virtual disks are never busy, so the second row lacks its 100 ms. That wait and a slow instrument together explain the 0.35 s on 16 machines, but we have not shown it there.

Asking at every turn first failed a test in which the instrument is paused: the frames that were found meanwhile pushed out those that narrow down the counter's excess. So it stops while the counter is silent.

**What stands in the way.** A move costs about five of the instrument's answers, one after another: the count, the readback that vouches for it, the order, the readback at rest and the next count. So 150 ms hold only up to answers of about 10 ms.

## With the rest of the release

Once judging had left the ledger's loop, one run of `ledger.freshness` was fresh for 100% of the time, at rest and with moves. The slowest 1% of stated ages were 0.26 s, and of true ones 0.22 s.
On 16 machines with small hits, one run was fresh for 100% of the time, and passed the check on transitions.

**The target of 0.25 s from capture to a viewer is missed.** One run of `system.whole_machine` on 11 cores of a busy machine, at 60% of the reducer's own rate, gave 0.28 s in the median and 0.67 s for the slowest 1%.
It saved only 75% of the frames, and eight of the lanes' threads were waiting for a core on average. Its best seconds gave 0.23 to 0.26 s, and the first three 0.55 to 0.70 s. What follows the save takes about 0.03 s, and 0.08 s
for the slowest 1%. So the target needs lanes that keep up from the first frame on.

## Three failures on eight cores

The brief's three failures at 256 x 256 and 10 kHz, with all nodes on eight cores, **still fail.** The drill takes 260 s and 17 GB of disk, or about 22 if every frame is saved. No run had a quiet machine.

| Run | Saved | Fresh | Other checks |
|---|---|---|---|
| The whole drill, while a test suite ran on the same cores | 79% | 98.5% | No wrong answer, and no acknowledged frame lost. Three of ten verdicts were late, and two transitions took in 0.20 and 0.45 s |
| Its first 100 s, early in this work, on eight cores of a busy machine | About 55% in the surge, and nearly all at 2 to 8% hits | | |
| Only the surge, on the same cores, late in this work | About 55% | Passed | |

The surge needs more cores than there are. In that last run they were 95% busy, as follows, and eleven of the lanes' threads were waiting.

| Lanes | Edge nodes | Ledgers | Child processes | Archive | Agents, store and APIs | Workers and brokers | Simulator and link |
|---|---|---|---|---|---|---|---|
| 3.0 | 1.6 | 0.8 | 0.5 | 0.5 | 0.6 | 0.3 | 0.3 |

Alone, drawing and reducing 10,000 such frames a second with 69% hits takes 4.8 cores in blocks of 16, and 3.5 in blocks of 48. With the edge and the archive at the full rate, that makes about 11 busy cores.
A lane that is behind could gain up to 30% by reducing several small blocks at once. That was not built.

In the whole run, the two busiest lanes also lost frames after the surge, at 8% hits, which the earlier run had saved. We could not tell whether the test suite caused that, or the workers' backfill.
