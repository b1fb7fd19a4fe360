# N654: move undid a recent turn

**State.** Beyond fixing.

**Found by** a model, from the manual of 0.5.0.

**How it showed.** A move could undo a turn by hand that was made after the reading which cleared it.

**Cause.** The knobs were checked only by the agent, and before the commit that precedes a write to a motor record.

**Fix.** Two of three windows are closed. A move carries the stamps of its reading, and the gateway refuses it if they have changed. A record is not written if its monitors show a new target since before the commit.

What is left is a turn that no readback or monitor shows yet, so one within `readback_lag_s`. Agent and gateway then see the same as without the turn, and waiting only shifts that window. Only the controller could refuse the move. Likewise, a gateway cannot check a motor record, nor the other way round, but such a move undoes no turn.

**Test.** `tests/control/test_turns_by_hand.py::test_a_move_that_lies_in_a_paused_gateway_does_not_undo_a_turn`, `tests/control/test_motor_record.py::test_a_target_that_a_person_gives_during_the_commit_is_not_overwritten`. Expected to fail: `test_a_move_does_not_undo_a_turn_within_the_readbacks_lag`.

**Cost.** One more call of the `read` of a gateway for each move.
