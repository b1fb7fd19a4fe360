# The usual design, on the same drills

## What was built

`journal/experiments/fifo` swaps three parts of a running cluster, and leaves the rest as it is:

- one first-in-first-out queue of hits, in place of the scheduler;
- whole hits: each takes as many bytes across the link as its compressed pixels (the bytes are padding, and the archive is
  switched off so that no pixels cross twice);
- a binomial test at 95% on whatever has finished, as soon as 30 hits have.

Its verdicts are timed even when they come after their setting has ended. `--ours` times beamloop in the same way.

## The figures

`python -m journal.experiments.fifo three-failures.toml OUT`, on real processes at 10 kHz, each design once on a virtual machine of
8 AMD EPYC cores with its disks in memory. Times are seconds from settling to the verdict on yield.

| Change | Usual design | Ours |
|---|---|---|
| S1: the surge itself, with nothing queued | 0.75 | 1.17 |
| S2: half the hits, behind the surge, in a brown-out | 101.4 | 1.42 |
| S3: a thin epoch behind the bulky ones | 116.0 | 0.46 |
| S4: just after an edge node loses power | 96.5 | 0.77 |
| S5: no effect | `better` on all three rates | No call |
| S6: half as many can be indexed | `better`, then `worse` at 78.2; a false `worse` on hit rate | 1.86 |

After the surge our verdicts came 42 to 250 times sooner. The usual design's came long after each setting was gone,
and it was wrong on both changes that left the hit rate alone. With release 0.1.0, on 14 busy cores, the usual design took
32 to 70 s and ours 0.26 to 2.22 s.

With no backlog the usual design is as quick or quicker: on `quick.toml` it called yield in 0.21 to 0.27 s. A test that
believes every frame is independent is always early. [wander.md](wander.md) shows what that costs.

## Backfill

Serving the newest first must not leave slots idle. `python -m benchmarks.faults.brown_out` adds up the time that each answered hit
held its slot. While there was a backlog, 1,024 expensive slots were 99% busy in two runs, and 8 built-in ones 94 to 96%.
