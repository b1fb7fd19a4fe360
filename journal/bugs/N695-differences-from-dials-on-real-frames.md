# N695: differences from DIALS on real frames

**State.** Open.

**Found by.** A model that compared the two programs.

**How it showed.** On the weakest thaumatin frame, intensities have a CC of 0.94 and a slope of 0.88 against DIALS, and one reflection is 82
against 3,478. On another, over half are left out as overlapped. DIALS indexed 7 of 8 frames from an export, and 8 from the originals. A
dead pixel in a peak is exported as saturated.

**Cause.** The eighth frame is DIALS's own doing: its search depends on which way is up. With the export's detector turned by half a turn,
it indexes all 8 with exactly the figures of the originals. With the originals turned, it indexes the same 7 as from the export. The 3,478
photons are a spot 5.7 pixels from DIALS's own prediction, a third of the way to the next order, in a box of 28 x 25 pixels. The predicted
place has only background, so the pixels do not say whether the spot is that reflection's.

**Fix.** None. `python -m benchmarks.science.dials_comparison real` still gives those figures, and a CC of 0.998 over all eight frames.

**Test.** `tests/adapters/test_dead_pixel_in_a_peak.py` is expected to fail.

**Cost.** None.

**What is left.** The overlaps were not traced. Telling dead from saturated needs a second stored value, which was not tried. Neither flag
is integrated.
