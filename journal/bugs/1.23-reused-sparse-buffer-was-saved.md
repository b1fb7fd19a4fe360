# The check for a reused buffer missed sparse frames

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** At 0.01 photons a pixel, 64 of 200 blanks were saved as the hit that had replaced them.

**Cause.** Two such frames often agree in all 62 sampled pixels.

**Fix.** Where that sample changes fewer than 20 times, eight rows are hashed. If those have fewer than 20 single
photons, the whole frame is.

**Test.** `tests/edge/test_lane_guards.py`.

**Cost.** A frame is checked twice. Each check of a 4-megapixel frame takes about 0.03 ms where it took 0.004, and 0.7
ms below about 0.001 photons a pixel.

**What failed, and what is left.** Hashing every sparse frame in full was right, but cost more than reducing it.
