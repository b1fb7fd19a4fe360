# N3131: the end of a jet's upset was called the effect of a later move

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** A move of the jet lowered the hits for 3 s. A scan stepped a delay twice meanwhile, and its second step was called "Better".

**Cause.** A wait was that of the newest move alone, so the first step counted as settled at the upset's level.

**Fix.** [A wait belongs to its move](../a-wait-belongs-to-its-move.md). Later epochs have what is left of it. A stay that ends within another knob's wait is no reference.
The same mistake lay in two short stays of one knob: the second was allowed for by the first one's upset level. Now it is by the last settled level.

**Test.** `tests/verdicts/test_waits_of_earlier_moves.py::test_what_follows_a_jets_upset_is_not_put_down_to_a_later_move_of_another_knob`, the test after it, and `tests/control/test_waits.py`.
The case `end_of_an_upset_is_put_down_to_a_delay` gave 0 of 3 moves called.

**Cost.** A move of one knob within the wait of another ends as "Cannot tell", with the reason.
