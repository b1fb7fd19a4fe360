# N1076: one low module set the whole frame's offset, and hid weak hits

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the fix of N1069 on real processes.

**How it showed.** With one of four modules 0.6 photons low, the others' stored pixels were a photon too high, and 91 of 262 weak hits on them were blanks.

**Cause.** The offset's whole photons came from the lowest 7% of the sample. The low module also widened the variance of every ring.

**Fix.** The whole photons are those of most modules. Each module's own drift, up or down, is taken off the background's sample, the pixels that are searched and the stored ones, by one function. The sieve's limits follow it.
A count that over half of a module's pixels share is taken for no photon, since photon noise gives any other to at most 37%.
A lone or very large panel is divided at its masked gaps and into chips (`science/reduction/modules.py`). A drift that differs within a module is N1320.

**Failed attempts.** At first a low module was called dark, and one that was 0.6 high was lifted as if 0.4 low. Correcting only the sample left weak spots hidden on a low module, and beside a high one.

**Test.** `tests/science/test_drifted_pedestal.py`. Of its cases with drifts from -3.2 to 3.2 photons and with one panel, 27 failed before the last step. The tester's script passes on real processes, also with one panel, where the sound modules' stored pixels had been a photon too high. No real drifted frames were tried.

**Cost.** A few passes over 384 samples of each module. Where modules differ, the background is fitted again and each marked sum is added up exactly.
On a busy machine, the search of 4 megapixels took 0.2 ms for a blank and 0.35 for a hit without drift, as before. With it, it takes 0.3 and 0.55 to 0.85. A module 0.4 photons high took 1.1 to 2.4 before.
