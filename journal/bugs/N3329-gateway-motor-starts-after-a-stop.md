# N3329: a gateway's motor started after a stop had been accepted

**State.** Fixed.

**Found by.** A model that tested the clients on real processes.

**How it showed.** A move named a gateway's knob and a motor record. A stop was accepted while the agent checked the
record, and the gateway got the move 0.3 s later.

**Cause.** Only the writes to records asked whether the move was still wanted. The gateway was told after the check
without that question.

**Fix.** The gateway's part of such a move asks the same question, just before it is sent. The first step of any move
with a record is also given up if its trial has ended during the check.

**Test.** `tests/control/test_mixed_moves.py`, `test_nothing_moves_after_what_came_while_the_record_was_checked`. The
tester's script started 6 motors after 6 stops before, and none afterwards.

**Cost.** A move of both kinds of knob waits for one more commit. If its agent dies after that commit, records stay
blocked until that agent is heard of, as they do after a write.
