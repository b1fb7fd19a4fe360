# N2024: a slow centre delayed a modest verdict

**State.** Fixed.

**Found by.** A model that ran drills with an indexer that takes half a second for a failure.

**How it showed.** A fall of the indexing rate by a fifth was called 2.3 s later than with a quick centre.

**Cause.** The hutch indexed 400 hits a second for a stay's first 2 s, and then 100. But a verdict rests on what follows its wait, which took up most or all of those 2 s.

**Fix.** The dense sample lasts until 2 s after the wait, and at most 7 s.

**Test.** `tests/verdicts/test_hutch.py::test_the_sample_stays_dense_until_two_seconds_after_the_verdicts_wait`.

**Cost.** A move with the default wait has the hutch index up to 1,350 more hits.
