# Release 0.7.0 on many machines

## The questions

One machine holds two edge machines of the surge at most, and cannot lose its power. So these questions need real machines.

1. Is anything that was acknowledged lost when the power really goes, with the new saving path and at the surge's rate? Four edge machines answer that.
2. Do the brief's three failures together meet their targets, in three runs? That needs the brief's 16 edge machines.
3. Are all pixels kept if the surge lasts ten minutes? The same 16 answer that, with a background so faint that the hits fit their network and disks.
4. Do the same 16 count 99.9% of 35,700 frames a second at 10% hits?

[An earlier run](where-the-time-goes.md) showed that 16 workers with many slots can stand in for 400, at a third of the cost.
