# N170: a move in a paused API process outlives a stop

- **Found by** a model that tested the clients on real processes, and had not written the code.
- **How it showed:** A script hung on a paused API process and was interrupted. `steer --stop` said that nothing was moving. The process woke
  10 s later, and the move was made.
- **Cause:** That stop is rejected, so it outdates nothing, and a request did not say when it was issued.
- **Fix:** The clients and the page read how many commands have been decided, and name that count in a move or a trial. The agent keeps the number
  of the last stop until a move is accepted, and rejects what is older.
  If the count, or a question just before it, was held up for over 1 s, the client does not use it unless the last stop is older. Only then are clocks compared, the agent's and the API's.
- **Failed first (N301):** Only the count itself was timed, and only by a client that had seen a result. A model that reviewed this showed that `beamloop steer` and
  Bluesky hang in an earlier question, and then moved. `test_a_stop_holds_against_a_move_whose_first_question_hung` guards that.
  It also showed that a client's own stop held against its next move if the count failed (N306). A move that names the stop in `after` now passes.
- **The same mistake:** A process that paused in its turn to begin a trial got the permit when it woke, after a stop, or from a trial that was running.
- **Test:** `test_a_move_that_lay_in_a_paused_api_is_not_made_after_a_stop` in `tests/control/test_late_moves.py`, `test_what_lay_in_a_paused_api_...` in
  `tests/api/test_client_steering.py`, and `test_a_process_that_pauses_in_its_turn_to_begin_gives_way` in `tests/api/test_trial_runner.py`.
- **Cost:** One more request and one read of the store before each move. If the count fails, or is slow on the page, a stop from before the move can reject it once.
- **What is left:** A plain HTTP request without `decisions` is, byte for byte, one that is sent after the stop, and the manual lets that one through.
  It is an expected failure. Dropping requests whose connection has closed misses a sender that waits or retries. Letting every stop end the
  epoch would cut a measurement short at each needless stop.
