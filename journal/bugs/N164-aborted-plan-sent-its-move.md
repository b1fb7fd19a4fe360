# N164: an aborted plan sent its move afterwards

- **Found by** a model that tested the clients on real processes, and had not written the code.
- **How it showed:** A plan was aborted while the API was down. Its move was first sent 4 s later, when the API was back.
- **Cause:** The stop waited for a lock that the move held through all its retries.
- **Fix:** A stop that finds a move being sent tells the client at once, which from then on sends only the withdrawal.
  It still waits for the lock afterwards, and stops a move that had got through.
- **Test:** `test_a_plan_that_is_stopped_during_an_outage_moves_nothing_after_it` in `tests/api/test_client_steering.py`.
- **Cost:** None.
- **Failed first:** The client was told by a whole stop. A model that reviewed this showed that it halted a colleague's move when the plan's own was rejected.
  The test is `test_a_move_that_is_rejected_after_an_abort_stops_nobody_elses`, in `tests/api/test_scan_moves.py`.
  The next try only marked the move as withdrawn, which missed a request that hung. The withdrawal is now sent at once.
  A third model showed that a move which had got through ran on while its answer hung. If the withdrawal says that it was accepted, the stop follows at once.
- **A race that was left:** An abort between a move's last check and the client's first step found nothing to withdraw, so the motor started and was then stopped.
  The move is now handed to the client under the lock of that check. The test is `test_a_plan_that_is_stopped_as_its_move_is_handed_to_the_client_moves_nothing`.
