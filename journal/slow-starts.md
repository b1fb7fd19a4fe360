# A fault matrix that got worse: the standby was still starting

## Problem

Between two runs of `benchmarks/faults/fault_matrix.py`, `restart`, `pause` and `partition` of every hutch role went from no stale moment to about the
whole 3 s of the fault. The suspect was the new sync of each watermark, or some wait that one silent node could hold up.

## How it was found

The table itself ruled that out. For its first 3 s, `power_loss` does exactly what `pause` does, and it cost a tenth as much. What the bad rows share is
the row above them: each follows a fault that ended a process. That process gets 6 s to start before its partner is harmed. If it needs longer, both are out.

Three saturated cores without compiled bytecode, at 1,000 frames a second, gave the same pattern. An agent took 7 s to start. Seconds stale:

| | `kill` | `restart` | `pause` | `power_loss` | `partition` | `partition_in` |
|---|---|---|---|---|---|---|
| Agent | 0.10 | **1.40** | **0.72** | 0.11 | **1.70** | 0.19 |
| etcd leader | 0.02 | **5.00** | 0.06 | 0.07 | **3.13** | 0.08 |

Two things made a start slow. The drill loaded numba, scipy and the simulated physics into every node, although only workers use them: 0.92 s of CPU for an
agent instead of 0.41. And the machines ran with `PYTHONDONTWRITEBYTECODE`, on libraries that had been copied without bytecode, which doubles it again.
The logs of the bad run are gone, so this is the cause that reproduces its pattern, and not one that was seen there.

## Options

| Option | Result |
|---|---|
| **Only workers load the simulator** | The agent's `restart` and `pause` fell from 1.1-1.9 and 1.6-4.2 s (three runs) to 0 and 0.14-0.21 s (two, in alternation) |
| Control roles at nice -10, as well | Every row under 0.15 s, in one run. But the slowest acknowledgement rose from 0.1 to 0.2-0.7 s. Saving frames comes first |
| Nice -10 only for the first 4 s of a restart | One run, in which the cores were swamped by other work and viewers were stale throughout. Undecided, and not kept |
| A spare process that has done its imports | Not built. It would flatter a drill's power loss, and run old code after an upgrade |

On those three cores, shared with other work and still without bytecode, a store node missed its 6 s in two of four runs even so, and viewers were stale for 5.9 and 8.3 s.
Two of three members were then out, which no timer mends. On machines of 8 cores with bytecode, at 3,000 frames a second, every control process was back in 1 s or less,
and no row of edge, ledger, store, agent or API was stale for more than 0.18 s (one run).

## Replacing a process that has ended

A lease expires after 0.6 s of silence, which leaves a slow machine little of the 1 s that a result stays fresh. But a killed process is not merely silent: its
machine refuses the connection. A standby now looks after 0.15 s, and takes over if it is refused. Safety never rested on the time, since every commit is fenced.
In that run the oldest result after a kill was 0.37 s old, against 0.85 to 0.90 s after a pause.
