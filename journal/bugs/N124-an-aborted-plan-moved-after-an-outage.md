# N124: an aborted plan moved after an outage

- **Found by** a model that tested the clients on real processes, and had not written the code.
- **How it showed:** A plan was aborted while one of two edge nodes was paused. Its stop gave up after 10 s. When the node was back, the move started
  and ran to its end.
- **Cause:** Nobody sent the stop again, though a thread was still waiting for the move.
- **Fix:** `wait_for_move` goes on with a stop that got no answer.
- **Test:** `test_whoever_waits_for_a_move_goes_on_with_a_stop_that_got_no_answer` in `tests/api/test_client_steering.py`.
- **Cost:** None.
