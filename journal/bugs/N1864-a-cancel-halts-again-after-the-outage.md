# N1864: a cancelled tune is halted again after the outage

**State.** Fixed.

**Found by.** A model that had not written the code, on real processes.

**How it showed.** The store and the active agent died during a hold's move, and a standby halted it for a cancel. A person then turned another knob of a gateway without `stop_knobs`. When the store returned, that turn was halted.

**Cause.** By the code, only an active agent notes a halt on the move. Its successor finds a move that is called off and may still run.

**Fix.** The gateway skips the stop of a move for which it has carried out a halt: see [N3141](N3141-a-stop-acted-twice.md).

**Test.** The expected failure `tests/control/test_halts.py::test_a_cancel_that_a_standby_has_carried_out_leaves_a_later_turn_by_hand_alone`.

**Cost.** None.

**Rank.** 3
