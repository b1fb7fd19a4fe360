# N695: differences from DIALS on real frames

**State.** Fixed.

**Found by.** A model that compared the two programs.

**How it showed.** On the weakest thaumatin frame, intensities have a CC of 0.94 and a slope of 0.88 against DIALS, and one reflection is 82
against 3,478. On another, over half are left out as overlapped. DIALS indexed 7 of 8 frames from an export, and 8 from the originals. A
dead pixel in a peak was exported as saturated.

**Cause.** Only the last was a fault of beamloop's that could be shown: stored pixels have one value for dead and saturated, and each frame
was judged alone. The eighth frame is DIALS's own doing: its search depends on which way is up. With the export's detector turned by half a
turn, it indexes all 8 with exactly the figures of the originals. With the originals turned, it indexes the same 7 as from the export. The
3,478 photons are a spot 5.7 pixels from DIALS's own prediction, a third of the way to the next order, in a box of 28 x 25 pixels. The
predicted place has only background, so the pixels do not say whether the spot is that reflection's. The overlaps are real. On the second
frame, all 3,090 have a neighbour of the same crystal, mostly 8 to 12 pixels away. The spots are smeared along that row, and in the patch
that a model looked at they run into each other. A quarter of the strong ones have their top over 4.8 pixels from their place, against 2.2
on the first frame, which has no overlap.

**Fix.** A pixel without a count in a peak is dead if it has no count in the eight hits before, or in the eight hits after. If it lies in a
peak in all of those, as when a crystal stays, it is saturated only in a bright peak. Unlike the epoch's mask, this also covers pixels that the
detector flags. The intensities are unchanged.

**Attempts that failed.** The first fix judged by a file's first eight hits. A model that tested it showed on real processes that a pixel which
dies later was still exported as saturated. Judging by the latest eight hits alone was not built: it is wrong for the eight hits after a pixel dies.
A value of its own for "saturated" in the stored pixels would not be a whole cure either. A DECTRIS detector's stream and the file readers give
one flag for both, and frames that are stored already would gain nothing.

**Test.** `tests/adapters/test_dead_pixel_in_a_peak.py`, whose expected failure now passes, and
`test_a_pixel_saturates_until_it_dies_however_the_hits_are_grouped` in `tests/adapters/test_export_of_masked_pixels.py`. A dead pixel also lies in the
brightest peak of `tests/adapters/test_export_data_sets.py`.

**Cost.** None that could be measured: an export for DIALS took 18.3 ms for a hit of 4 megapixels, against 19.7, on a busy machine. Each hit is
still decoded twice. The first pass now runs ahead, and a group of hits waits for the eight that follow it.

**What is left.** A pixel that dies in a peak of a file's very last hit looks like one that saturates there. So does one that fails for a
single hit. Neither flag is a trusted value, so DIALS integrates neither.
