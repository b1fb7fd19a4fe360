# N10: an API process that woke from a pause seized a trial

**Found by.** A model that tested the clients and connectors and had not written the code.

**How it showed.** It took a running trial from its live owner, or revived one that had ended and moved the jet to the loser.

**Cause.** It decided on an old copy of the trial, waited, and then made its write conditional on the updated copy.

**Fix.** Nothing is awaited between the decision and the write, which is conditional on the very entries that it decided on. The
permit of 4.11 bars a late move too.

**Test.** `tests/api/test_trial_runner.py`, `test_another_process_that_wakes_from_a_pause_leaves_the_trial_alone`.

**Cost.** None.
