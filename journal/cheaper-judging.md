# Judging and the sweep cost less

## The problem

The sweep took 30 core-hours, so nobody reran it, and judging took about half of a ledger's core.

## What each change gained

CPU time for one move without effect on the jet of 10% over 0.5 s, with a stay of 15 s. One run each, on a shared AMD EPYC machine with a load of 15 to 35, so the figures are rough.

| Change | All, ms | Of that, weighing and judging |
|---|---|---|
| Before | 890 | |
| The benchmark no longer reads a finished epoch again at each tick, which no ledger did, and an unchanged epoch is not weighed again | 575 | 300 |
| Kernels in place of small numpy calls, one `Outcomes` for each stretch, and a search for limits that merges alike rungs and interpolates | 357 | 125 |
| Cases that test only the jet skip the fold, the scheduler and the hutch (`benchmarks/verdicts/direct.py`) | 110 | 85 |

The kernels changed one of 48 times to verdict, by one slice. We had expected judging to be nearly all of the sweep. It was half, and the rest is the ledger's work for each frame, so no
speed-up of judging could give ten times. The cases that test the centre, the link or a failover still take the whole path, and are now most of the cost.

Not built: working out the level at an open epoch's end only when asked. It would save a quarter of a weighing, but evidence would no longer be a plain value that can be saved.
