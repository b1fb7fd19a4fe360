# N21: Move dropped a Stop that had no answer yet

**Found by.** A model that tested the clients and had not written the code.

**How it showed.** While the API restarted, Stop and then Move left the motor to go the whole way.

**Cause.** Any later command ended the retries of an earlier one.

**Fix.** A stop is sent until it is decided, and the page sends no move meanwhile.

**Test.** `tests/api/test_dashboard_commands.py`, `test_move_does_not_drop_a_stop_that_has_no_answer_yet`.

**Cost.** None.
