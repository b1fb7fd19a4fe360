# N1069: one low module hid the hits on all others

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the fix of N1409, which had caused it, on real processes.

**How it showed.** With one of four modules 0.6 photons low, 203 of 262 hits were blanks.

**Cause.** The frame's offset is -1 once 7% of its pixels lie under -0.5. Taking that off added a photon and its noise to the rest.

**Fix.** The finder takes off only a positive offset, which can only lower the noise. A negative one is treated as in 0.5.0. For the stored pixels of the sound modules, see N1076.

**Test.** `test_one_low_module_hides_no_hit_on_the_others` in `tests/science/test_drifted_pedestal.py`.

**Cost.** None.
