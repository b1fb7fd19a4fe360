# The usual design, on the same drills

## What was built

`experiments/fifo` swaps three parts of a running cluster, and leaves the rest as it is:

- one first-in-first-out queue of hits, in place of the scheduler;
- whole hits: each takes as many bytes across the link as its compressed pixels (the bytes are padding, and the archive is
  switched off so that no pixels cross twice);
- a binomial test at 95% on whatever has finished, as soon as 30 hits have.

Its verdicts are timed even when they come after their setting has ended. `--ours` times beamloop in the same way.

## The figures

`python -m experiments.fifo three-failures.toml OUT`, on real processes at 10 kHz, on 14 cores of a busy machine. Times are
seconds from settling to the verdict on yield. The usual design ran once, and ours twice.

| Change | Usual design | Ours | Ours, short of CPU |
|---|---|---|---|
| S1: the surge itself, with nothing queued | 0.51 | 0.58 | 0.60 |
| S2: half the hits, behind the surge, in a brown-out | 57.4 | 1.51 | 5.75 |
| S3: a thin epoch behind the bulky ones | 70.2 | 0.26 | 1.04 |
| S4: just after an edge node loses power | 50.4 | 0.72 | 1.53 |
| S5: no effect | `better` on all three rates | No call | No call |
| S6: half as many can be indexed | `better`, then `worse` at 32.2; a false `worse` on hit rate | 2.22 | 4.58 |

After the surge our verdicts came 14 to 270 times sooner. The usual design's came long after each setting was gone,
and it was wrong on both changes that left the hit rate alone.

In the last column, other work had taken the cores and the edge nodes ran 6 s behind, with a tenth of the new epoch's frames
in. The results were marked stale, and S2 missed its deadline of 5 s, but no call was wrong.

With no backlog the usual design is as quick or quicker: on `quick.toml` it called yield in 0.21 to 0.27 s. A test that
believes every frame is independent is always early. [wander.md](wander.md) shows what that costs.

## Backfill

Serving the newest first must not leave slots idle. In `python -m benchmarks.verdict_drill --expensive --changes 28`, the
1,024 slots were 99.5% busy while there was a backlog, counting each outcome at its mean cost, and nothing was left shed.
In that run 21 twofold changes were called in at most 1.15 s on hit rate and 2.86 s on yield.
