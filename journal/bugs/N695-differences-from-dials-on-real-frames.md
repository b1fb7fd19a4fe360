# N695: differences from DIALS on real frames

**State.** Open.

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

**Fix.** A pixel that has no count in any of a file's first eight hits is dead, if it lies outside the peaks in one of them. If it lies in a
peak in all, as when a crystal stays, it is saturated only in a bright peak. Unlike the epoch's mask, this also covers pixels that the
detector flags. The intensities are unchanged.

**Test.** `tests/adapters/test_dead_pixel_in_a_peak.py`, and a dead pixel in the brightest peak of
`tests/adapters/test_export_data_sets.py`, which fails without the fix. Neither real processes nor DIALS were run again.

**Cost.** An export for DIALS decodes eight hits of each file once more. A pixel that dies after those hits is still taken for saturated in
the peaks of that file.

**What is left.** A model that tested this fix showed on real processes that a pixel which dies after a file's first eight hits is still exported as saturated.
`test_a_pixel_that_dies_within_a_file_is_not_exported_as_saturated` is expected to fail. A whole cure needs stored pixels that tell dead
from saturated, which is a new format.
