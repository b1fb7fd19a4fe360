# N64: Broad rings of uneven brightness give false peaks (open)

**Found by** a model, testing this round's fixes against 0.3.0.

**How it showed.** Three rings, 14 pixels wide at half height, whose brightness varied by 30 to 50% along them gave 10 to 16 peaks a frame in the
Python reducer, where 0.3.0 gave 0.1. Blanks with 12 were stored whole. The screens kept them out of the hit count.

**Cause.** A brighter stretch of such a ring is an island over the radial background, which is all that the search for broad spots asks.

**Fix.** None was tried, for lack of time. The search stays, since without it crystals with broad spots are vetoed and lost (7.2).

**Test.** `tests/science/test_detector_faults.py::test_broad_rings_of_uneven_brightness_give_few_false_peaks`, expected to fail.
