# 4.17: a Bluesky move hung after an outage

**Found by.** A model that tested steering and had not written the code.

**How it showed.** The plan waited long after the store was back.

**Cause.** The reply was `unknown`, and nobody sent the command again.

**Fix.** `wait_for_move` sends an undecided command again, under its id.

**Test.** `tests/api/test_client_steering.py`, `test_waiting_for_a_move_that_never_arrived_sends_it_again`.

**Cost.** None.
