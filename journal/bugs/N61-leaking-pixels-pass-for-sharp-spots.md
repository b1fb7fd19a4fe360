# N61: Hot pixels that leak pass for sharp spots

**Found by** a model, testing the new fixes against 0.3.0.

**How it showed.** With `lone_pixels`, 20 hot pixels that leaked 0.3% into their four neighbours made all 800 blanks hits in `replay`. The reducer of 0.3.0 learnt them.

**Cause.** The test for a spot smaller than a pixel looked only at the brighter neighbour along each axis.

**Fix.** Along one axis at least, that neighbour must be clearly more than twice as bright as the opposite one.

**Test.** `tests/science/test_detector_faults.py::test_lone_pixels_that_leak_into_their_neighbours_are_learnt`.

**Cost.** A very sharp spot in the exact middle of a pixel shows no tails. Half of a crystal's spots are enough.
