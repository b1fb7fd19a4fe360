# A drill that several processes, and several machines, agree on

## Problem

The pipeline decides when a motor moves, so the truth is not known in advance. Each lane renders its own frames, and a
frame that is sent again must be identical. If a lane heard of a move late, it would render a frame under the old sample and
later resend it under the new one, and the record would blame the pipeline.

## Options

| Option | Why not, or why |
|---|---|
| Fix the truth at the scripted times | A late or rejected command would change the sample with no motor moving. Kept only for virtual-time trials, and for a worker's costs, which change no answer |
| Push each move to the lanes | Right only if the message wins a race, on a machine that is loaded on purpose |
| One process renders for all lanes | 84 GB/s cannot cross a network to reach its edge node |
| **A horizon** | Chosen. The instrument promises that nothing will change before a time a little ahead, and lanes render only up to it |

It is the pipeline's own watermark, turned round. The horizon lies as far ahead as the quickest move of the scenario, between
0.05 and 0.4 s. The motor still starts at once; only its effect on the frames waits. Starting the motor at the horizon
would have been simpler, but it would have put settled frames into each transition, which the checker limits to 150 ms.

Lanes poll for the horizon, and the same call carries their report of what was sent and acknowledged, and the
instrument's clock. A lane takes the largest offset that it has seen, so its clock is never ahead, and no frame arrives before
the counter shows it. Nothing here needs two machines' clocks to agree.

A lane first reported frames as it sent them. On several machines a lane dies with its edge node, so its last frames would be
saved without having been reported as sent. It now reports them when it plans them. The error that is left counts against
the pipeline, not for it.

## Recording

The viewers that record do not use the Python client, which would hide a step backwards. They write down what came over the
wire, and add the turn to stale from their own timer. The crowd runs in other processes, with a client that does almost
nothing, so that a thousand viewers load the API and not the recorder.

The nodes' own gauges choose the busiest target and let the drain end early. No check reads them: a node that wrongly said
that repair was over would end the drill sooner, and fail the count of copies.

## Faults without hooks

The nodes run their ordinary code on a `Host` whose disk and connections can fail. SQLite and etcd bypass it. A limit on
file size, set from outside, makes their writes fail for real. Nothing equivalent drops their unsynced writes or cuts etcd's
own sockets without privileges, so those two are approximated, as docs/how-to/drills.md says, and left to real machines.

A rollback needs the disk as it was, and copying gigabytes would stall the node under test. Segments only grow, so the copy is
a hard link and a length.

## Details of drills on several machines and of the simulator

Moved from the manual, as it stood before release 0.5.0.

- The `drill` machine runs the instrument and the clients, writes the record and exits. It reads the copies back over
  the network, and fetches only the sample's pixels. The other machines run until they are stopped.
- Lanes that are still sending a backlog when `drain_s` is over give it up, and the last results are taken 3 s later.

Each hit has a fresh orientation, and shows the reflections nearest to the Ewald sphere as Gaussian spots, all bright
enough to detect. Intensities are random, so the frames cannot be merged into a structure. Backgrounds come from a pool of
256 MB in each lane.
Spots keep their old distance until a move of the detector has settled.
