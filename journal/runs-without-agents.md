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
| Claim runs in the control log, and go at most 100 beyond a run that it has | Chosen. It needs no disk, clock or saved frame, and a stray run no longer moves the numbers. On real processes, a new gateway with an empty disk saved its first series after 2.1 to 2.2 s, and 45 of 45 frames were counted |

An agent chooses no run for a gateway that has reserved none, since without a store it could not tell the gateway.
A gateway whose rival is silent still waits: the map may be passing its runs, and that needs the first option above.

## Limits of a counter that numbers series

Moved from the manual, as it stood before release 0.5.0.

While the agents or the control store are away, `serve_counter` does that itself after 0.5 s, for up to 10 series a second, provided
that an agent has read it since it started. Runs only rise, and some are left out when another counter takes over.
