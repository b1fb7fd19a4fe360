# N841: stored tune ended every api

**State.** Fixed.

**Found by** a model that reviewed 0.5.0.

**How it showed.** A hold whose knob had left the cluster file ended each API process that took it over.

**Cause.** A runner's error was not caught.

**Fix.** An error in steering, observing or the last move ends the trial as `failed`. A missing knob is named.

**Test.** `tests/api/test_tune_endings.py::test_an_error_ends_the_tune_and_not_its_process`

**Cost.** None known.
