# N1020: hold swept after a blink

**State.** Fixed.

**Rank.** 1

**Found by** a model that tested the first fixes.

**How it showed.** After a blink of the beam during one move, a hold swept its range whenever the shutter closed.

**Cause.** One dark place, or a dark start, was taken for proof of a vacuum, for good.

**Fix.** Once it has light, the tune goes to that place again. Only a second darkness, with light again afterwards, shows a vacuum. The first attempt asked for two dark places in one search, but a search in vacuum that met only one then rested for ever when the jet jumped.

**Test.** `tests/api/test_tune_endings.py::test_without_a_monitor_a_hold_rests_while_the_frames_are_dark`, and `test_in_vacuum_a_hold_searches_for_a_jet_that_has_left_it_in_the_dark`

**Cost.** Two more moves for the first dark place.
