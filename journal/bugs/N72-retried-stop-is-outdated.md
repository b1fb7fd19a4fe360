# N72: a stop that was retried left the motor running

**Found by.** A model that tested the clients on real processes and had not written the code.

**How it showed.** A stop was `unknown` while the API was down. `retry()` was rejected as outdated. 0.3.0 has this too.

**Cause.** Only `steer` sent an outdated stop again, and `retry` did not.

**Fix.** `retry` and `wait_for_move` take the stop up where it was.

**Test.** `tests/api/test_client_steering.py`, `test_a_stop_that_is_retried_is_still_meant_for_whatever_moves`.

**Cost.** None.
