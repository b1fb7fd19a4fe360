# N3330: a move overwrote a turn by hand that began while the gateway answered

**State.** Fixed.

**Found by.** A model that tested the clients on real processes.

**How it showed.** Somebody sent a motor record elsewhere while the gateway took its part of a move. The agent then
wrote its own target over that, without a warning.

**Cause.** The records' targets were noted only just before the first write, after the check and the gateway's answer.

**Fix.** They are noted with the reading that clears the move, as the gateway's stamps are. They are compared before the
gateway is told, and before each write.

**Test.** `tests/control/test_mixed_moves.py`, the cases with a turn. In the tester's script the move now fails, and the
record stays where the person has sent it.

**Cost.** None.
