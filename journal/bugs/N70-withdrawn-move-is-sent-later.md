# N70: a move was sent after its client's stop

**Found by.** A model that tested the clients on real processes and had not written the code.

**How it showed.** With the API down, a move and then a stop were both `unknown`. `retry()` then sent the move. A Bluesky plan that was
aborted in the outage moved its motor once the API was back. 0.3.0 did neither.

**Cause.** A stop whose withdrawal got no answer left no trace, so the move was still the last command, and `wait_for_move` kept sending it.

**Fix.** Each command knows how many stops came before it. After another, it is sent only as a withdrawal. `retry()` goes on with the stop.

**Test.** `tests/api/test_client_steering.py`, `test_a_move_stays_withdrawn_though_the_stop_got_no_answer`.

**Cost.** None.
