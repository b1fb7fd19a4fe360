# A sender or counter with wrong numbers harms only itself

## Rows that the map does not hold

Rows beyond the watermark waited in memory, and at 256 MiB the ledger stopped reading the logs. 21,000 hits under a run that did
not exist filled that room for good, and a restart read them again. Only the chosen option below was built; the others were
rejected on paper.

| Option | Why not |
|---|---|
| Edge nodes reject unknown runs | Saving would wait for the map, and a stale edge node would refuse real frames |
| The ledger drops rows that are far ahead | After an outage of the agent, real rows look just the same |
| Spill them to the ledger's disk | A second copy of what the edge logs hold, and it too can fill |
| **Keep only their batch ids, and read them again** | Chosen |

Nothing has to decide whether a row is real: whatever is furthest ahead leaves memory first. Only the alarm makes that judgement, and
only from a fresh counter reading. Batches are grouped by the binary order of magnitude of their distance, so made-up numbers give fewer
than a hundred groups. The groups are in the checkpoint, so a restart does not read them.

With those 21,000 hits on real processes, counting went on before and after a restart. The first alarm blamed lane 0, because that sender had
left the rows' `lane` at zero. The edge now fills it in from the block. It does so after the checksum, or one frame sent through two lanes
would look like two different frames.

## A counter that leaps

Slices, tallies and windows were arrays over frame numbers, so a leap of 10^9 at 200 Hz asked for 10^8 slices.

| Option | Why not |
|---|---|
| Begin a new run at the leap | The senders go on with the old run's number |
| Leave the gap out of the map | Real frames lie at both ends of it, since nobody knows just where between two readings it began |
| Make every epoch sparse | Verdicts need slices in time order, the empty ones too |
| **A transition of its own, with summaries only for windows that have records** | Chosen |

A transition has no verdict, so its slices may lie in any order, and the scheduler needed only to ask the book which slice holds a frame.
The size of a step cannot by itself tell a leap from a long epoch: 10^9 frames are eight hours at 35 kHz. Only the agent knows how long the step
took, so it marks the epoch. For maps that 0.2 wrote, the ledger also takes a step of over 48 hours for a leap.

After a leap of 2^60 on real processes, all 1,600 frames were counted and indexed, 50 of them in the transition. The ledger's peak
memory was 201 MB, and 196 MB after a restart. `audit` took 1.2 s and `export` 2.4 s, on a busy machine.

The watermark never comes back, so following one wild reading would put the rest of the run into the gap. A leap must therefore last
0.25 s. A DECTRIS gateway's count is a maximum and always lasts, so there it takes a second image id near the first.

## What remains

- Stray frames that the counter later reaches compete with the real frames of those numbers, and raise the `identity` warning.
- Each window of a gap that has a record costs a page, so frames scattered at random over a gap cost a page each.
- A counter that leaps, stays for a while and then falls back leaves the rest of its series in the transition.

## A leap at an agent's first reading

A successor did not know how old its inherited count was, and allowed the whole hour. So a leap of up to 70 minutes of frames during a takeover went into the steady epoch. With a step of one hour at 400 Hz,
that epoch's coverage fell to 0.4%, the interval of its hit rate became 0.07 to 1, a warning blamed the lanes, and the ledger spent seconds on empty slices.

The epoch's clock times already say when the counter last rose, to within 2 s, and the ten minutes of slack cover any sane difference between two machines' clocks. A wrong clock can only put real
frames into a transition, or bring back the old allowance. At an experiment's first start there is no count, and more than ten minutes of frames are taken for a leap.
If the detector or the whole cluster has stood still, that time is still allowed.
