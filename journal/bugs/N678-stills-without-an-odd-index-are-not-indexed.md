# N678: stills without an odd index are not indexed

**State.** Beyond fixing, in what is left. Two models that did not write the code checked the argument: see [the limits](../limits.md#a-second-check).

**Found by.** A model that tested the indexer.

**How it showed.** With a pseudo-translation that leaves one peak in ten an odd index, 12 of 200 stills are not indexed.

**Cause.** Such a still has exactly the peaks of a cell of half the length, and the indexer refuses a doubled edge.

**Attempts.** Accepting a still that the halved cell indexes gives 200 of 200. But a cell given with a doubled edge by mistake would then
index 100 of 100 stills, where it now indexes none, so it was not kept. Letting the epoch's other stills decide was not built: a frame's
outcome would depend on which frames its worker had seen.

**Test.** `tests/science/test_false_lattices.py`, `test_a_still_that_shows_no_odd_index_is_indexed_with_its_true_cell`, is expected to fail.
