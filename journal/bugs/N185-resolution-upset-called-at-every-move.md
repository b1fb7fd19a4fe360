# An upset of the resolution was called at every move

**Found by.** A model that tested verdicts on real processes.

**How it showed.** Each move cost 10% of resolution for 4 s and left nothing changed. Of 12 moves, 9 were called "Less sharp".

**Cause.** `verdicts/reversals.py` scored only the hit rate and the indexing rate. No steps are looked for in resolution
either, so nothing knew how long a jump had held.

**Fix.** Resolution is scored too, on a scale of its own. For both metrics of the crystals, the place that best cuts the
watched slices into two levels is the end of the hold. The jump is measured on the slices before that turn, with the noise
that they alone show, as the verdict of that moment was.

**Test.** `tests/verdicts/test_held_upsets.py`. On real processes only the first move of 12 is called.

**Cost.** Verdicts on all metrics wait after such an upset, as they do after one of the hit rate. With an indexing rate that
drifts by 18% over 18 s, a resolution that drifts by 3% and a real change at every move, 19 of 180 moves made the next wait.
An update of an epoch that has a turn runs the filters once more.

**What failed.** Jumps that only had to exceed the errors of counting made 96 of 180 moves wait, on crystals that merely
wandered by 10%. A jump must now exceed the wander too, and none of them does.

**What is left.** The first such upset of a shift is called.
