# N1409: a pedestal's drift hid weak hits

**State.** Fixed.

**Rank.** 1

**Found by.** A model, on synthetic frames.

**How it showed.** At +0.4 photons, none of 30 weak hits on a background of 0.01 was found, against about 25 without drift. They lost their pixels.

**Cause.** The peak finder took the drift for photons, and gave it their noise. It measured the drift, but took it off only the stored pixels.

**Fix.** It takes the frame's drift, if it is positive (N1069), off the background's sample and off each pixel that it measures. The sieve's sums keep it, so its thresholds have it added.

**Test.** `tests/science/test_drifted_pedestal.py`, of whose 15 cases 10 failed before. It was not run on real processes or real frames.

**Cost.** One subtraction for each pixel that is measured, and a second clipping of the sample in a frame with drift. A module's own drift, apart from the frame's, still counts as noise.
