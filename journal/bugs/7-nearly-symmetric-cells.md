# Nearly symmetric cells got the higher lattice, or the wrong axes

- **Found by** a model that read the journal for known limits.
- **How it showed:** Clean stills of 78.8 x 79.1 x 38 gave a tetragonal cell.
- **Cause:** Each crystal takes the labelling that fits the trial cell best, so errors feign an asymmetry. Any strain under 0.7% therefore counted as symmetry, however precise the peaks.
- **Fix:** `cell_search/symmetry.py` keeps a smaller asymmetry if 85% of at least 25 crystals lie clearly on one side of it. Real LD91, which is tetragonal, gives 32 to 57%.
  That test alone is not enough: a detector that is squeezed by 0.4% gave up to 100% in simulated crystals. So the strain must also average out in the lab.
  Then none of 36 simulated sets with distorted detectors and aligned crystals, and none of 8 real ones, got too low a symmetry.
- **Test:** `science/nearly_symmetric_cells`.
- **Cost:** None that we measured.

**Open, with expected failures:**

- An asymmetry within one crystal's errors still counts as symmetry: 0.13% with peaks to 2 Å, and 0.25% with peaks to 3 Å. Labelling by half of the peaks and
  measuring with the others was not built: errors of the geometry, and crystals that really differ, are the same in both halves.
  We then compared the scatter of a - b with that of the angle between them, which has the same errors. For 79.0 x 79.1 it is 0.150% against 0.099%, so it shows. But tetragonal crystals
  whose edges vary by 0.09% give 0.153% against 0.100%, and fifty of each could be told apart in one try of eight. That would only trade this wrong lattice type for the opposite one.
- The axes cannot be fixed from positions. Crystals that have the given cell got its axes in 700 of 700 stills of 40 peaks, and 694 of 700 of 15. But if edges vary by more
  than they differ, a crystal with a > b has exactly the peaks of one with a < b, turned by 90°. Only intensities tell them apart.
