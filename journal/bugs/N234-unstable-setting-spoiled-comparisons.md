# One setting that did not last spoiled comparisons across it

**Found by.** A model that tested verdicts on real processes.

**How it showed.** A setting broke up to a quarter after 6 s. The next, with half the first one's yield, was called twice as good, and became the best.

**Cause.** The route along the moves took all that happened within the stays between for the jet's doing.

**Fix.** That route's limits take in those changes, and its value includes them. Only a trend that both compared epochs show too is put down to the jet.

**Test.** `verdicts/drift::a_setting_that_does_not_last_spoils_no_comparison_across_it`. The case passes on real processes.

**Cost.** Across a step or an irregular drift of the jet, `compare` is more often undecided, and the best setting rests more on the epochs' own yields.

**What failed.** Without the trend, a twofold change was no longer found on a jet that fades steadily.
