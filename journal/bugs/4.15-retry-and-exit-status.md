# 4.15: a retry said that nothing had moved, and two outcomes were misreported

**Found by.** Two models, which tested steering and the clients.

**How it showed.** A retry by `--id` was rejected though its move was made. `wait_for_move` passed a rejected move. `steer --wait`
exited with 1 after a move that was made.

**Cause.** The retry got a newer epoch, and so other content. `wait_for_move` looked only at the id. A lost API ended the command
with the status of any error.

**Fix.** A given id is looked up first. `wait_for_move` heeds the reply. After an acceptance, only a failed move gives 1.

**Test.** `tests/api/test_client_steering.py`.

**Cost.** None.
