# Steps of the indexing rate passed for slow crystals (N331, N333, N335)

**Found by.** A model that reviewed the fix of [N232](N232-slow-crystals-got-false-verdicts.md), which caused it, on real processes.

**How it showed.** Indexing collapsed within a stay, and no step was reported. A move that cured it was never called, and one that did nothing was called worse.

**Cause.** One step made neighbouring outcomes agree, and the dispersion that followed hid the step.

**Fix.** Agreement is measured within blocks of 20 s, each of which may step twice. Steps are looked for without that dispersion.

**Test.** The last two of `tests/verdicts/test_slow_crystals.py`. All three cases pass on real processes.

**Cost.** Slow crystals can be reported as steps of the yield, as they were before.

**What failed.** The blocks alone left the false verdict after three steps.
