# N1860: hung hits made the quick statement say that a gain had gone back

**State.** Fixed.

**Found by.** A model that followed a lead from [N669](N669-a-hit-that-hangs-the-indexer.md), in virtual time.

**How it showed.** A move doubled the yield. Two seconds later half of the hits began to hang the indexer, and `so_far` said `gone_back`.

**Cause.** The running sums that follow a statement took such hits for failures. The first statement already allowed for them, and tunes leave them out.

**Fix.** The sums leave them out too. If only hits with lattices hang, the rest still look poorer.

**Test.** `tests/verdicts/test_given_up.py::test_they_do_not_make_the_quick_statement_say_that_a_gain_has_gone_back`, which failed first. It was not run on real processes.

**Cost.** One subtraction for each slice, which was not measured.

**Rank.** 3
