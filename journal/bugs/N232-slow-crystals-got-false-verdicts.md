# Crystals that cross the beam slowly got false verdicts

**Found by.** A model that tested verdicts on real processes.

**How it showed.** Each crystal stayed for about 1 s at 100 Hz, and 60% of its frames were hits. Of 64 moves without effect, 15 were called. In virtual time, two sizes of crystal whose mix wanders gave 10 to 24% on resolution.

**Cause.** Repeated crystals were measured only by runs of hits. The crystals' wander stopped at 6% of resolution. And it was learned from the mean, which a change of mix moves less than the median.

**Fix.** Runs of outcomes measure them too, and are remembered from epoch to epoch. The wander goes to 13%. The median's limits take in the quantiles that the wander could reach.

**Test.** `tests/verdicts/test_slow_crystals.py`. On real processes none of 16 moves is called.

**Cost.** Such a stream has few independent crystals, so its verdicts are slow. It caused [N331](N331-steps-of-indexing-passed-for-slow-crystals.md).

**What failed.** The larger wander alone left up to 33%, on the indexing rate. With a short memory, the first crystal of an epoch undid what was known, which left 14%.
