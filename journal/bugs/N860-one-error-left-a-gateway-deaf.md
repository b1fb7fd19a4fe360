# N860: one error left a gateway deaf

**State.** Fixed.

**Found by.** A model that had not written the code, and tested 0.5.0 on real processes.

**How it shows.** After one `OSError` in `move`, a user's gateway ran on and answered nobody.

**Cause.** The error ended the accept loop's task group. Only our own processes end on that.

**Fix.** A handler's error goes to the loop's exception handler, and closes only its connection. Our nodes still end on it.

**Test.** `test_a_users_program_still_answers_after_an_error_in_one_of_its_handlers` in `tests/control/test_gateway_mistakes.py`. The
finder's case passes on real processes.

**Cost and limits.** The error's text is in the gateway's log, and not in the command's outcome. A failed background task of a user's
gateway is still only logged.
