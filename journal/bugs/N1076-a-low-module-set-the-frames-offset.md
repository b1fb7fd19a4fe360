# N1076: one low module set the whole frame's offset, and hid weak hits

**State.** Open.

**Rank.** 1

**Found by.** A model that tested the fix of N1069 on real processes.

**How it showed.** With one of four modules 0.6 photons low, the others' stored pixels were a photon too high, and 91 of 262 weak hits on them were blanks.

**Cause.** The offset's whole photons came from the lowest 7% of the sample. The low module also widened the variance of every ring.

**Fix.** The whole photons are those of most panels. A lower panel's own drift includes whole photons, and is taken off the background's sample. The case now loses none of 273 hits on real processes, and the sound modules' stored pixels are right.

**What is left.** The pixels that are searched keep their module's own drift. So weak spots are missed on a low module itself, and on the others beside a high one. Modules that the geometry declares as one panel have no vote, and behave as before; no test shows that.

**Failed attempts.** At first a low module was called dark, and one that was 0.6 high was lifted as if 0.4 low, which hid more spots than before.

**Test.** The last four in `tests/science/test_drifted_pedestal.py`. Sixteen cases that failed before pass, and two are expected failures.

**Cost.** One more pass over 384 samples of each panel, and a second fit of the background in a frame with a module's drift. Not timed.
