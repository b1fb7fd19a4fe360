# N64: Broad rings of uneven brightness gave false peaks

**Found by** a model, testing the new fixes against 0.3.0.

**How it showed.** Three rings, 14 pixels wide at half height, whose brightness varied by 30 to 50% along them gave 10 to 16 peaks a frame in the
Python reducer, where 0.3.0 gave 0.1. Blanks with 12 were stored whole. The screens kept them out of the hit count.

**Cause.** A brighter stretch of such a ring is an island over the radial background, which was all that the search for broad spots asked.

**Fix.** The radial profile shows the ring. A broad spot must add 1.5 times the ring's own height, which its own stretches seldom do.
Rings 9 to 24 pixels wide, varying by 50 to 60%, went from 20 to 77 false peaks a frame to 0.1 or fewer, and by 90% to 0.7.

**Test.** `tests/science/test_detector_faults.py::test_broad_rings_of_uneven_brightness_give_few_false_peaks`.

**Cost.** Among three such rings, 95 of 100 faint broad spots are found in place of 99. The real thaumatin frames keep their 488, 1,721 and 1 peaks. The time does not differ measurably.
