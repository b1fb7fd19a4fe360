# N680: A wrong cell or centre gives some false lattices

**State.** Beyond fixing.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** Up to 6% of crystals that share two edges with the given cell are indexed with it, 4 to 15% with a doubled edge, and one
in 16 with a centre that is off by a spacing.

**Cause.** The given cell or centre is wrong, and the few peaks of such a still fit it within their errors.

**Fix.** None is possible. A true crystal of the given cell can give the very same list of peaks, so any rule that refuses the one refuses
the other. A stricter rule cost 65 of 87 right lattices (see 7.6). Only many stills together show the mistake, and `beamloop advice` reports
it from those.

**Test.** Three expected failures in `tests/science/test_false_lattices.py`.

**Cost.** None.

The argument was checked by reading, with no new measurement.
