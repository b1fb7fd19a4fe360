# N3042: a threshold that makes hits of noise raises no condition

**State.** Open.

**Found by.** A model, in an earlier round.

**How it showed.** Every frame is a hit, none is indexed, and nothing needs attention.

**Cause.** No condition looks for too many hits.

**Fix.** None was tried, for lack of time.

**Test.** `tests/api/test_conditions.py`, `test_a_threshold_that_makes_hits_of_noise_needs_attention`, an expected
failure.

**Cost.** None.
