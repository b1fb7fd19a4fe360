# N840: peak in a flat distance

**State.** Fixed.

**Found by** a model that tested 0.5.0.

**How it showed.** A tune named a best distance where the yield was flat.

**Cause.** The ring fades with distance, and its slope was taken for a peak in yield.

**Fix.** A tune of distance or energy does not use the ring.

**Test.** `tests/api/test_tune_endings.py::test_a_ring_that_fades_with_distance_is_no_peak`

**Cost.** Such a tune goes by crystals alone, which are noisier.
