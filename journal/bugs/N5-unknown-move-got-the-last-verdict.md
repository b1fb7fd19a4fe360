# N5: a move with an unknown reply got the verdict of the move before

**Found by.** A model that tested the clients and connectors and had not written the code.

**How it showed.** `wait_for_move` returned, and `wait_for_verdict` gave the earlier move's "better".

**Cause.** The client noted a move only when its reply said `accepted`.

**Fix.** It notes an acceptance however it learns of it, and follows no epoch while its last command is undecided.

**Test.** `tests/api/test_client_steering.py`, `test_after_an_unknown_reply_the_verdict_is_never_that_of_the_move_before`.

**Cost.** None.
