# An upset is forgotten after one calm move (open)

**Found by.** A model that had not written the code, in a review of the rule for upsets.

**How it shows.** One knob halves the hit rate for 2 s at each move, and takes turns with a knob that does nothing. In
virtual time every move of the first is called worse, 5 of 5, until the upset ends. If only that knob is moved, only
its first move is.

**Cause.** `Memory.early_steps` in `verdicts/moves.py` falls to 0.35 of its value at each move. After one calm move it is
0.21, and the wait of 4.5 s needs 0.24. The upset's learned weight fades alike.

**Fix.** None has been tried. A longer memory, or one for each knob, delays true verdicts after any early step, and that
has to be measured.

**Test.** `tests/verdicts/test_open_limits.py::test_an_upset_that_the_shift_has_shown_before_gets_no_verdict`, expected
to fail with a calm move between.
