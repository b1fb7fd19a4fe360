# N1077: with a low module, a closed shutter was called worse

**State.** Open.

**Found by.** A model, on real processes.

**How it showed.** With one of four panels 0.9 photons low, dark frames had a background of 0.81 and no flag of a module's drift.

**Cause and fix.** Those of N1076: the frame's offset was -1. In the same case, the background is now 0.002 and nothing is called worse.

**Test.** `test_a_closed_shutter_is_dark_with_a_low_module` in `tests/science/test_drifted_pedestal.py`, which failed before.

**Cost.** That of N1076.

**What is left.** The finder also showed it with frames of floats that are 0.2 photon high. That case was neither fixed nor run again.
