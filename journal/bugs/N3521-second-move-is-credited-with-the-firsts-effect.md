# N3521: a knob's second move within its wait is credited with the first's effect

**State.** Open. It gives a wrong verdict.

**Found by.** A model that tested the fixes to verdicts on real processes.

**How it showed.** Each move lowered the hits for 2.5 s. A first move changed the lasting level threefold, and 1.5 s later a second changed nothing. 2 of 3 second moves were called. With 7 s between the moves, none was.

**Cause.** `ShiftEvidence._ends_in_another_wait` leaves out the knobs that move again. The short stay shows only its upset, and still serves as the reference.

**Tried.** Without that exception the test passes. But then no move after a stay of under 4 s gets a verdict, not even a second nudge, and its effect on scans and on the system tests was not measured. So it was not kept.
The better cure is to judge such a move against the last stay that had settled, which changes `reference_of`.

**Test.** The expected failure `tests/verdicts/test_waits_of_earlier_moves.py::test_a_second_move_of_one_knob_is_not_credited_with_what_the_first_did_behind_its_upset`.

The fix of N3522 hid the test's first shape, two equal dips, but left the cause. The test now has a deep first dip and a shallow second one,
which is still called, and is not called if the first stay is long.
