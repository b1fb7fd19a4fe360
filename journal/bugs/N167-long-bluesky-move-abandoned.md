# N167: a long Bluesky move was left running

- **Found by** a model that tested the clients on real processes, and had not written the code.
- **How it showed:** With `move_timeout_s = 900`, a move of 330 s failed its plan after 300 s, and the motor ran on.
- **Cause:** The adapter used the client's default wait, and then forgot that the move had been sent.
- **Fix:** It waits for as long as the cluster shows the move under way. If it has to give up, it stops the move.
- **Test:** `test_a_long_move_is_waited_for_or_else_stopped` in `tests/api/test_scan_moves.py`.
- **Cost:** A plan waits until it is aborted for a transition that never ends, as with a counter that stays down.
