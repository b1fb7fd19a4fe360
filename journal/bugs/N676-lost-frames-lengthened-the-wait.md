# N676: lost frames lengthened a verdict's wait

**State.** Fixed.

**Found by.** A model that ran surges through a full network.

**How it showed.** With a fifth of the frames kept, in stretches, a thirtyfold rise was called only after 5.6 s.

**Cause.** The wait for an upset counted only slices with frames, though an upset ends by the clock.

**Fix.** Slices that were lost whole count too, if frames have come on both sides of them. Times without beam or jet still do not.

**Test.** `tests/verdicts/test_lost_stretches.py`, which also plays idle moves and brief upsets under such a loss. It was not run on real processes.

**Cost.** None is known.
