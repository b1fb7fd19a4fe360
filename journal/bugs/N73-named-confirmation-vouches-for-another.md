# N73: a confirmation with a value confirmed something else

**Found by.** A model that tested the clients on real processes and had not written the code.

**How it showed.** `steer --confirm nozzle_um=75` confirmed a colleague's request for another knob, since the nozzle was at 75. With `--id`,
it confirmed a request for 100.

**Cause.** The values were compared with the whole setting, and not at all with `--id` or `--epoch`.

**Fix.** They must be the request's targets. Only a command that has been decided under its id skips the check.

**Test.** `tests/api/test_client_steering.py`, `test_a_confirmation_is_of_the_request_that_its_sender_knows`.

**Cost.** None.
