# N1404: script missed a turn in its own move

**State.** Fixed.

**Rank.** 2

**Found by** a model, by reading. A test then showed it.

**How it showed.** A person turns a knob while a script moves it. The script's next move was accepted without a look, and undid the turn.

**Cause.** A missed target was no news to its sender.

**Fix.** A knob that ends off its way to the target is news. One that ends on the way cannot be told from a stall, and that move is reported as failed.

**Test.** `tests/control/test_turns_by_hand.py::test_a_turn_during_a_scripts_own_move_is_news_to_it_and_a_stall_is_not`

**Cost.** After an overshoot beyond the tolerance, a script must look before it moves again.
