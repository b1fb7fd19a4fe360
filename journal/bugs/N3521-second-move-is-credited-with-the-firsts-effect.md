# N3521: a knob's second move within its wait is credited with the first's effect

**State.** Fixed.

**Found by.** A model that tested the fixes to verdicts on real processes.

**How it showed.** Each move lowered the hits for 2.5 s. A first move changed the lasting level threefold, and 1.5 s later a second changed nothing. 2 of 3 second moves were called. With 7 s between the moves, none was.

**Cause.** The rule on waits left out the knobs that move again. The short stay showed only its upset, and still served as the reference.

**Fix.** The exception is gone: no verdict rests on a stay that ended within its wait. The detail points to `beamloop compare`, which does judge the two moves together.
If the knob was measured between the two moves, the new wait decides. Without that, the first move after `commission` got no verdict. That rule first missed a knob that had gone away and back, which only the outside case `commission_stops_all_verdicts` showed.

| Option | Why not |
|---|---|
| Judge against the last stay that had settled | `against` is the last steady epoch by the fixed interface, and no headline names it. "Better" would still be read as the second move's doing. The quick statement, which must go by the last stay, would have another reference than its verdict |
| Keep the verdict if the short stay showed no jump | A dip to a third hides a threefold gain exactly |

**Test.** `tests/verdicts/test_waits_of_earlier_moves.py::test_a_second_move_of_one_knob_is_not_credited_with_what_the_first_did_behind_its_upset`, which was an expected failure.

**Cost.** With the default wait, a move after a stay of under 4 s gets only the quick statement. No other test of `tests/verdicts` relied on such a verdict.
