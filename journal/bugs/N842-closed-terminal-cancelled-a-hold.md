# N842: closed terminal cancelled a hold

**State.** Fixed.

**Found by** a model that tested 0.5.0.

**How it showed.** A hold whose terminal was closed without SIGHUP ended in mid-search.

**Cause.** Printing a new headline failed, and any error in showing progress cancels.

**Fix.** The command passes over errors in printing progress.

**Test.** `tests/api/test_tune_command.py::test_a_closed_terminal_does_not_cancel_a_hold`

**Cost.** None known.
