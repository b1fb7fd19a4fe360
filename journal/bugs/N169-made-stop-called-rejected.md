# N169: a stop that was made was called rejected

- **Found by** a model that tested the clients on real processes, and had not written the code.
- **How it showed:** `wait_for_move` raised `Refused` for a stop whose reply had been `unknown`, though it had stopped the motor.
- **Cause:** An outdated stop is sent again under a new id, and the wait reported the rejection of the first.
- **Fix:** The wait follows a stop to its newest id, and takes a rejection only from the sender.
- **Test:** `test_a_stop_that_the_wait_has_sent_anew_is_not_called_rejected` in `tests/api/test_client_steering.py`.
- **Cost:** None.
