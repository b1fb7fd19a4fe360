# Who numbers a series when no agent can

## The problem

An agent gave a series its run only after it had committed that run. So a series that was armed while the store or the agents were away had no run, and none of its
frames could be saved. With the counter's own assigning switched off, 30 of the 31 tests in `control/runs_without_agents` and
`adapters/dectris_without_agents` fail.

## Options

| Option | Outcome |
|---|---|
| The counter takes "last run plus one" after a wait | Not built. The agent may have committed another number for that series and died before saying so. A restarted counter would also use a number again |
| The edge nodes give out runs | Not built. `serve_counter` has neither host nor cluster, so senders written for 0.4.0 would gain nothing |
| A fixed block of 10,000 runs for each start of a counter | Not built. A hutch that is put back from a backup leaves out ten runs for each second that has passed, and a block can leap beyond that |
| The counter always assigns at once | Not built. A new run would begin before the agent has seen whether the geometry was edited |
| The counter reserves each number, and assigns it if no agent has within 0.5 s | Chosen. Agent and counter cannot disagree, since there is one source of numbers |

A counter assigns at most ten runs a second by itself, which is the pace that a backup already allows for. When another counter answers, the agent leaves out what that pace allows.

- The first version left runs out at every restart of a counter, and 12 existing tests failed on run numbers. Not counting the 0.5 s wait mended 5. Ending the time at
  the first refused connection mended 2. The other 5 are failovers between DECTRIS gateways, where the old one may be only cut off. They now compare the order of runs.
- A DECTRIS gateway assigns only while every other one has just said that it stands by, or has no process. Without that rule, the test in which a gateway is cut off loses counts.
- Skipping series without frames looked harmless. But where only a PV counts, every series looks empty to the counter.

## On real processes

Three edge nodes, etcd, 1,000 frames a second, network namespaces on four shared cores of an AMD EPYC, one run each. The time is from arming until the first frame is saved.

| Away | Time | Frames unsaved | Counted afterwards | Fresh again |
|---|---|---|---|---|
| The store's quorum, for 60 s | 0.7 s | 0 | 65,593 of 65,593 | 1.1 s after the quorum |
| The machines of both agents, both ledgers and two store nodes, for 20 s | 0.6 s | 0 | 27,999 of 27,999 | 4.6 s after they were switched on |

## A counter that forgets

At first, the series of a counter that restarted before any agent had read it were saved but never counted. A successor also knew only by wall clocks how many runs to
leave out. With a clock 39 s behind, it gave run 28 to a new series though runs up to 148 had frames. Once wrong clocks had driven the numbers to their ceiling, it left out none.

| Option | Outcome |
|---|---|
| The counter writes its series to a disk | Not built. `serve_counter` has no folder, and the counter's machine may be what is lost |
| Read every row of the runs that are left out | Not built. A minute at 10 kHz and 60% hits is 700 MB, and the next series waits unsaved meanwhile |
| Narrow a range on each edge node to each run's first and last frame | Chosen. A few calls for each run. Where clocks decide, the search goes on while runs lie within 100 of each other |

A stray sender whose run lies among those cannot be told from a series, and gets a transition. So nothing is searched while the current series goes on, or a stray run would end it.
On real processes, as above, with three series armed while both agents were off and the counter then restarted: 19,625 of 19,625 frames were counted, 10,320 of them in the three series.

## A search that comes too early, or takes too long

One search of at most 2 s missed frames that were saved after it, and it left out every run after a restart of the whole hutch.

| Option | Outcome |
|---|---|
| An epoch for a run that the map has passed | Not built, though only this counts frames whenever they turn up. The map, the ledger's join, its clock and expiry all bisect epochs by run and frame |
| An empty transition for each run that is left out | Not built: 36,000 epochs for an outage of an hour |
| No time limit, and the next series waits | Not built. That would lose frames in order to count others |
| Search each second and just before the map passes, with no limit. After 0.5 s the counter gets its permit | Chosen. In virtual time, a search of 12 s finds 30 of 30 series, and the next has its run within 4 s of the agents' start |

Searching the runs that a restart of the whole hutch leaves out gave epochs to another past, whose frames the archive had given back. So they count only once every
archive node has answered, and no other past is known.

## A gateway without a permit

A DECTRIS gateway that started or took over in an outage saved nothing. Its own disk or its rival's last word may be old, so neither can say which runs are free. It asks the edge nodes.

| Option | Outcome |
|---|---|
| Begin 100 above the control log and the highest saved run | Built, and replaced. Two series shared a run when a gateway lost its disk while another still held the frames of its one series. And an agent that found a gateway with an old disk never looked, so 74 series later it reused a run with acknowledged frames |
| Begin where the wall clock allows | Not built. A wrong clock leaps by millions, or not at all |
| Claim runs in the control log, and go at most 100 beyond a run that it has | Built, and replaced by blocks, below. It needs no disk, clock or saved frame, and a stray run no longer moves the numbers. On real processes, a new gateway with an empty disk saved its first series after 2.1 to 2.2 s, and 45 of 45 frames were counted |

An agent chooses no run for a gateway that has reserved none, since without a store it could not tell the gateway.
A gateway whose rival is silent still waits: the map may be passing its runs, and that needs the first option above.

## Blocks that only one gateway can have

Two series could still share a run. Both ways were reproduced in virtual time. An agent gave the control log 0.5 s to show a lost gateway's claim, and with a
slower log series 2 and 76 shared a run. And a paused gateway woke with its old permit after its successor had died, and used the successor's runs.

Now a permit or a claim is a block of 100, and a gateway reserves nothing outside its blocks. It notes a claim, then finds every rival standing by, and then reads the log
again. An agent learns the highest claim whenever another counter answers, and does not go on without. A timeout can only make somebody wait.

| How the agent learns the highest claim | Outcome |
|---|---|
| Read the log, with no limit | Not built. The time grows with the shift, at each failover, and two silent edge nodes would stop it |
| A file on each edge node | Not built. Nothing repairs it, and an old disk would answer with an old claim |
| Claims go to the memory of all edge nodes but one, and any two that an agent has brought up to date will do | Chosen. Only if there are no such two is the log read, for as long as that takes |

On real processes (one gateway, three edge nodes, four cores of an AMD EPYC, one run), the gateway lost its note of the series eight times in four outages. All 120 frames of 15 series
were counted, each series under a run of its own. A backup of the whole hutch, and counters other than the gateway, still go by clocks and saved frames.

Random schedules of kills, pauses, cuts and empty disks (131, in virtual time) gave no shared run. They showed these:

| What happened | Cause | Cure |
|---|---|---|
| Counting stopped for good, in 5 of the first 48 | The first version of blocks took an empty series that had been passed over for a sign of a used-up block | Only the last series says so |
| One run was in no epoch | An agent without a store had chosen run 2, a new gateway reserved 102 for the same series, and the map went on to 103 | The map waits until the series has one of the two |
| A series' last images were in no epoch | Its epoch had closed, and one reading showed both them and the next series | The transition opens as soon as they are counted. Doubting the successor's `ended` was a wrong guess. Opening it with the next series failed if a readback came between |
| A series had two runs, in about one schedule in 15 | Images came after the only gateway that knew their run had forgotten it | None. A successor would need each series' id from the edge nodes, written before its first frame |

A gateway with a silent rival could now use its block without sharing a run. That was not built. If the rival is only cut off and the agent returns to it, every
such series gets two runs and a wrong count of captured frames, where waiting counts them all rightly.

## Blocks with dead edge nodes and a long log

Figures are from single runs on four busy cores of an AMD EPYC, with two gateways, four edge nodes and 86,499 notes in the log, as after twelve hours.

| What happened | Cause | Cure |
|---|---|---|
| A change of counter stopped the counting while two edge nodes of no one rack were dead. Before blocks, it went on | The other nodes had once restarted, and were brought up to date only at such a change | The agent asks them every 2 s. Where there is no gateway it asks for no claims |
| A reading of the log gave up after 10 s. A gateway without an agent then began it anew, so in virtual time it never got runs | The limit was meant for silent nodes | The 10 s count from the last progress. A real standby saved its first series 14 s after the leader and the agent were killed |
| That reading held up its process for 0.22 and 0.37 s at a time. An agent's lease lasts 0.6 s | Whole megabytes were decoded at once, and both copies of each entry | One copy, 500 entries at a time: 0.15 s twice |

Not cured: with a dead rack and no agent, a gateway numbers 100 series and later ones wait. Before blocks it numbered all 110. A claim that only one rack has heard
would be unknown to the other, if that was only cut off.

## Two cures for a second run that failed

Both are in `journal/experiments/second_run.py`. The agent is away, and the gateway is replaced with an empty disk. Figures are frames included / captured, in virtual time.

| The new gateway gets | Truth | No cure | Count from the first image seen | Look the run up by the series' key |
|---|---|---|---|---|
| Images 3 to 5. The old one saved 0 to 2 | 6 / 6 | 6 / **9** | 6 / 6 | 6 / 6 |
| Images 3 to 5. The `start` and 0 to 2 were lost | 3 / 6 | 3 / 6 | 3 / **3** | 3 / 6 |
| Images 0 to 2 of a new series with the old one's key, as after a reboot. Its `start` was lost | 6 / 6 | 6 / 6 | 6 / 6 | **3 / 3** |

The first hides lost frames. The second lets two series share a run, so saved frames go uncounted. And though its notes were never late or lost, it joined only one of three split
series in two random schedules. Too many missing frames is the least harm, so it stays. A safe key would need the series' date as well, which not every source sends.

## Limits of a counter that numbers series

Moved from the manual, as it stood before release 0.5.0.

While the agents or the control store are away, `serve_counter` does that itself after 0.5 s, for up to 10 series a second, provided
that an agent has read it since it started. Runs only rise, and some are left out when another counter takes over.

## One register in place of all this

Permits, blocks, claims and the agents' clocks still left N628 to N631. They are deleted. The edge nodes now keep a register of each series' run
(`control/log/run_register.py`), which agent and counters both ask. `serve_counter` learns its host from `listen`, so programs written for 0.5.0 gain it unchanged.

| Option | Outcome |
|---|---|
| Frames are saved under the series' own id | Not built. Every stored batch, index and export has a run of 31 bits |
| A block for each start of a counter | Not built. It does not tell a second gateway which run a series has (N628) |
| A register that needs all edge nodes but one | Not built. A dead rack would stop saving |
| A register in which each number has a home node | Chosen. Any two nodes can give some numbers, and two racks never the same |
| Counters may use it from the first moment | Failed in about 130 tests. The first series got its run before the knobs had settled, and began in a transition. An agent now opens it once it has counted a reading |

The epoch for a run that the map has passed is built too. It is closed, and the newest epoch is continued behind it, so only look-ups by frame needed a sorted list.
