# N1405: hung API ended a trial

**State.** Fixed.

**Rank.** 3

**Found by** a model, by reading. A test then showed it.

**How it showed.** A client could wait 5 s for a hung API process, while its trial waits only 3 s for the client.

**Cause.** Its signs of life went to one address at a time.

**Fix.** They go to all addresses at once, and so does a cancel.

**Test.** `tests/api/test_trial_client.py::test_a_client_does_not_wait_for_an_api_that_hangs_to_show_that_it_is_there`

**Cost.** Four commits a second for each address, in place of four in all.
