# The check for a reused buffer missed sparse frames

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** At 0.01 photons a pixel, 64 of 200 blanks were saved as the hit that had replaced them.

**Cause.** Two such frames often agree in all 62 sampled pixels.

**Fix.** A frame whose sample changes fewer than 20 times is hashed in full.

**Test.** `tests/edge/test_lane_guards.py`.

**Cost.** Sparse frames are hashed twice, once of them in `offer` if they come as arrays.
