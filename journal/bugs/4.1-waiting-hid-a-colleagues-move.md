# 4.1: waiting for a verdict hid a colleague's move

**Found by.** Two models, which tested steering and the clients.

**How it showed.** A script steered, waited for its verdict and stepped on. A colleague had moved meanwhile, and the step was
accepted on top of that move.

**Cause.** Every result that the client fetched counted as seen, also those that it never returned. After its own move it took
whatever epoch was newest.

**Fix.** Only returned results count. `api/sequel.py` advances the epoch along the epoch map, over the sender's own commands and
restarts of the detector, and nothing else. The page uses the same route. A stop or a reindex does not count as a look.

**Test.** `tests/api/test_client_steering.py`, `test_a_step_is_rejected_after_a_colleagues_move_that_was_never_shown`.

**Cost.** One more request before each move but a client's first. A script that relied on the client to look past a colleague's
move, or a turn by hand, must call `current()`.
