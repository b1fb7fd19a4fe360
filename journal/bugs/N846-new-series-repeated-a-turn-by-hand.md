# N846: new series repeated a turn by hand

**State.** Fixed.

**Found by** a model that reviewed 0.5.0.

**How it showed.** After alignment by hand, the next series ended a hold with "A knob was moved by hand".

**Cause.** The epoch of a new series copied `by_hand` and its warning.

**Fix.** One function, `continued`, makes such epochs, and drops both.

**Test.** `tests/api/test_tune_endings.py::test_a_new_series_does_not_repeat_a_turn_by_hand_from_before_it_began`

**Cost.** None known.
