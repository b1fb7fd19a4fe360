# N2543: commissioning missed an upset of the indexing rate

**State.** Fixed.

**Found by.** A model that had not written it, with `benchmarks.verdicts.outside_jets`.

**How it showed.** A knob that halved the indexing rate for 1 to 2 s was measured as 0 s. Its first move was called falsely in four shifts of four.

**Cause.** Only the hit rate was watched.

**Fix.** Each slice's outcomes are watched too, and the longer upset counts. The report says so if too few hits were indexed for that.

**Test.** `tests/api/test_commissioning.py::test_an_upset_of_the_indexing_rate_alone_is_found`.

**What is left.** An upset of the resolution alone is not looked for. The report says so, and the verdicts revoke the measurement once they have seen one.
