# N60: Flickering hot pixels make hits with `lone_pixels`

**Found by** a model, testing the new fixes against 0.3.0.

**How it showed.** With `lone_pixels`, 200 hot pixels that each lit in one frame in ten made 788 of 800 blanks hits in `replay`. The reducer of 0.3.0 let 98 through.

**Cause.** The fix for 7.12 gave every single pixel of a hit the slow weight of a crystal that may stay. At that weight, a place that is lit in under one frame in eight never turns hot.

**Fix.** A single pixel gets the slow weight only in a hit that repeats the one before it, as a crystal that stays does. Otherwise it is hot after 12 sightings.

**Test.** `tests/science/test_detector_faults.py::test_lone_pixels_that_flicker_are_learnt`.

**Cost.** Four more bytes for each 2 x 2 pixels. Twelve steady hot pixels still make about 250 hits, since nothing tells them from a crystal. Two crystals of one-pixel spots that take turns are learnt as hot.
