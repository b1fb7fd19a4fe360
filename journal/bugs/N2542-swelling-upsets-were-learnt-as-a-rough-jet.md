# N2542: an upset that swells was learnt as a rough jet

**State.** Fixed.

**Found by.** A model, in [the sweep](../checking-the-five-percent.md).

**How it showed.** A knob declared 1.2 s, and each move made the jet sink to half by 0.7 s and return. That gave 29 false verdicts in 308 moves.

**Cause.** While the noise was learnt, an upset could only be a decay. So these dips passed for a slow wander, and the knob was never seen to outlast its declaration.

**Fix.** A swell is one of the shapes while the noise is learnt, and it is feared beyond a declaration. The first attempt added only the fear, and left 25 of 308.

**Test.** `tests/verdicts/test_faked_changes.py::test_upsets_that_swell_for_longer_than_was_declared_get_no_verdict`.
