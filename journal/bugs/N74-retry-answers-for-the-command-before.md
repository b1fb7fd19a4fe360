# N74: `retry()` answered for the command before

**Found by.** A model that tested the clients on real processes and had not written the code.

**How it showed.** `steer(id=...)` was `unknown` while the API was down. `retry()` said `accepted`, and nothing moved. 0.3.0 made the move.

**Cause.** The id could not be looked up, so the command never became the client's last one.

**Fix.** The client keeps it, for `retry` and `wait_for_move`, and gives no verdict until it has been sent.

**Test.** `tests/api/test_client_steering.py`, `test_a_command_whose_id_could_not_be_looked_up_is_the_one_that_is_retried`.

**Cost.** None.
