# One step of the jet hid the next change of its size

**Found by.** A model that reviewed the fix of [N271](N271-jets-that-flip-between-two-levels.md), which caused it, on real processes.

**How it showed.** The jet halved once by itself, and a real halving at the next move was not called.

**Cause.** One step early in a shift counted as a habit.

**Fix.** A size is expected again only once two steps have had it.

**Test.** `verdicts/flipping_jets::one_step_does_not_hide_a_change_of_its_size`. The case passes on real processes.

**Cost.** A jet that flips is learned one step later.
