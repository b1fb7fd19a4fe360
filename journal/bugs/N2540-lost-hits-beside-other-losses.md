# N2540: hits that were lost beside a dark lane or an overload gave "worse"

**State.** Fixed.

**Found by.** A model, when a test that had passed narrowly failed at lower odds.

**How it showed.** Half of the frames were shed in blocks, and 60% of the hits among the others went missing. A move without effect was called worse in every such test.

**Cause.** The frames that could have been hits were taken as a share of all frames. They must be a share of those that were not lost for another reason.
With two dark lanes of sixteen, the bound was too low by 0.045 on the log scale, which was five deviations.

**Fix.** `hit_rate`, `hidden_hits` and `suspect_share` leave the other losses out of that share.

**Test.** `tests/verdicts/test_calls.py::test_an_overload_does_not_excuse_the_hits_that_go_missing_beside_it`, and the test beside it with eight dark lanes. Six of their cases fail without the fix.
