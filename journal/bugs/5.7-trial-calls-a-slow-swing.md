# A trial called a setting that only swung slowly

**Found by.** A model that had not written the code, in the tests of 0.3.0.

**How it showed.** With one setting swinging by 30% over 30 s about the same mean, 4 trials of 6 were called.

**Cause.** The interval was widened by the difference in roughness, with a constant that suited swings of 3 s. A slower
swing looks calm for the length of a trial.

**Fix.** The interval takes in every mean about which the pairs' ratios may only be swinging, by 30% over 3 or 30 s,
until they are 15 times likelier otherwise. In virtual time 2.5% of 200 such trials at 700 Hz were called. The case on
real processes gave 1 of 20.

**Test.** `tests/verdicts/test_alternation.py::test_a_setting_that_swings_slowly_about_the_same_mean_is_not_called`.

**Cost.** A twofold change takes about 20 s, from 13, and one of 20% about 45 s, from 17. The old target of 20 s is an
expected failure.

**What failed.** Odds of 6.5 gave 12% false, and odds of 10 gave 5.5%.

An observer who knows the one swing and the one change, and looks once at 20 s, calls 82% of changes of a fifth at 4%
false, in a normal model of the pairs. So the target of 20 s is not shown to be out of reach. Nothing more was tried.
