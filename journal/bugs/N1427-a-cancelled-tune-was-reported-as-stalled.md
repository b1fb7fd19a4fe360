# N1427: a cancelled tune was reported as stalled

**State.** Fixed.

**Rank.** 3

**Found by** a model, in the audit's plan `failing-tunes`.

**How it showed.** A tune was cancelled during a move, and its API process died. It ended as `interrupted`, with "A move did not lead to the setting asked for".

**Cause.** The successor took the halt that the tune's own end had caused for a missed target.

**Fix.** Once a tune has given its permit back, a missed target is no reason for another ending.

**Test.** `tests/api/test_tune_endings.py::test_a_successor_does_not_take_the_halt_of_a_cancel_for_a_stall`, seen to fail without the fix. The audit's plan was not run again.

**Cost.** None.
