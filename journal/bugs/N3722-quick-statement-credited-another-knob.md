# N3722: the quick statement credited a knob with what another did behind its upset

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested earlier fixes gave the lead, and another repeated it in a test.

**How it showed.** A move of the jet tripled the hits behind a dip of 2 s. A delay that was moved just then was said to have raised them.

**Cause.** The statement did not ask whether the stay before had ended within a wait.

**Fix.** A move within the wait of another knob gets no statement. A second move of the same knob still does, since the rate must have left all its earlier levels, and that is what a person who nudges a knob looks at.

**Test.** `test_the_quick_statement_does_not_put_what_follows_a_jets_upset_down_to_another_knob` in `tests/verdicts/test_waits_of_earlier_moves.py`.

**Cost.** Those statements.
