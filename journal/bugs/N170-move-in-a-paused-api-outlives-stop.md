# N170: a move in a paused API process outlives a stop

- **Found by** a model that tested the clients on real processes, and had not written the code.
- **How it showed:** A script hung on a paused API process and was interrupted. `steer --stop` said that nothing was moving. The process woke
  10 s later, and the move was made.
- **Cause:** That stop is rejected, so it outdates nothing, and a request has no age limit. Only its own client can withdraw a move.
- **Fix:** None yet: it is open. These were considered, and none was tried. Dropping a request whose connection has closed misses a
  process that pauses after that check. Letting every stop end the epoch would cut a measurement short at each needless stop, which the
  manual rules out. A command could carry the number of stops that its sender knew of, which changes results and commands.
- **Test:** `test_a_move_that_lay_in_a_paused_api_is_not_made_after_a_stop` in `tests/control/test_late_moves.py`, an expected failure.
- **Cost:** None.
