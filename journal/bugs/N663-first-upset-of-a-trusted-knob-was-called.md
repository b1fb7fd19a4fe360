# N663: the first upset of a trusted knob was called

**State.** Beyond fixing, in what is left. Two models that did not write the code checked the argument: see [the limits](../limits.md#a-second-check).

**Found by.** A model that measured shifts of mostly real changes: see [smooth upsets](../smooth-upsets-and-the-level-after.md).

**How it showed.** After ten moves of a knob without `upset_s`, a dip of 3 s was called "worse". If those moves were real changes, the only idle move of the shift had a false verdict.

**Cause.** Ten moves without an upset cut the wait from 4.5 s to 1.2 s. That bounded first upsets among all moves, but the promise is about the moves without effect.

**Fix.** That trust is deleted. Only a declaration shortens the wait, and what is learnt can only lengthen it.

**A second cause.** In shifts of 24 stays of 15 s, a halving for 12 to 18 s was still called in 9.2% of 240 idle moves. An upset that outlasted its stay ended after the next move, which had made
no jump. So nothing was learnt, and the next such upset was called again. A jump is now followed through the same knob's moves for a minute. That gave 3.8% of 480 on the same seed, and 2.9% of 1,008 on a new one.
`test_an_upset_that_ends_only_after_the_same_knobs_next_move_is_learnt` fails without it. It was not run on real processes. On two jets, as many real changes were called with it as without.

**What is left.** A knob's first upset that outlasts the wait is called, which exceeds 5% in a shift of under 20 idle moves. Until it ends it gives the frames of a change,
so no rule that calls a twofold change within seconds can avoid that. The expected failure is `test_a_first_upset_that_outlasts_the_wait_gets_no_verdict`.

**Test.** `tests/verdicts/test_knob_memory.py::test_a_first_upset_gets_no_verdict_however_many_moves_have_made_none`.

**Cost.** A twofold change by an undeclared knob takes about 5 s all shift long, where it took 2 s from the eleventh move on. `upset_s = 1.2` gives the 2 s. The quick statement does not wait.

**What failed.** Earlier rules trusted a knob after five moves (9% false), or let the fears fade (10%).
A probation was tried too, in virtual time: a knob's first move, or its first three, fear an upset of 18 s. A halving of 12 s then got no verdict, but a twofold change took 23 s,
and the same halving at the first move after the probation was called after 5 s as before. With today's rule, that halving and a lasting one had equal verdicts, field for field, at each of the first 12 seconds.
So whatever calls the one within 12 s calls the other.
Withdrawing the call once the level has gone back was not built. It would still have been made, and `test_a_step_of_the_jet_is_news_and_leaves_the_verdict_alone` asks that a real change's call stands on just such frames.
