# N3922: the quick statement credited a knob's second move with what the first did behind its upset

**State.** Fixed where the upset shows.

**Rank.** 2

**Found by.** A model that tested earlier fixes gave the lead, and another repeated it in a test.

**How it showed.** A move halved the hits for a moment, and left them higher. A second move of that knob, 1.5 s later, was said to have raised them.

**Cause.** The rate only had to leave all its earlier levels, which it does when an upset uncovers a gain.

**Fix.** If a stay went one way and ended within its wait, the next move gets no statement the other way.
Giving no statement within any wait would be simpler. But nudging a knob every second or two is what the statement is for, and a nudge that goes on the same way still gets one.

**Test.** `tests/verdicts/test_waits_of_earlier_moves.py::test_a_second_move_of_one_knob_is_not_credited_with_what_the_first_did_behind_its_upset`.

**What is left.** An upset that just cancels the change does not show. The manual lists that among the limits.

**Cost.** A quick move from a worse place to a better one than at first gets no statement.
