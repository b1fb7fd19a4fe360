# 4.6: a stop needed a result

**Found by.** A model that tested steering and had not written the code.

**How it showed.** With the ledger down and the API restarted, `steer --stop` failed and the motor ran on. With the first address
paused, a stop took 5 s.

**Cause.** The client fetched the current result to learn the epoch, and tried addresses in turn.

**Fix.** A stop guesses the epoch, and learns the right one from the agent's rejection. It goes to all addresses at once.

**Test.** `tests/api/test_client_steering.py`, `test_a_stop_needs_no_result` and
`test_a_stop_does_not_wait_for_an_address_that_hangs`.

**Cost.** A stop from a new process leaves one rejected command in the log.
