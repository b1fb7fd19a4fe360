# 4.13: Enter in a trial's limits made a move

**Found by.** A model that tested the page in a browser.

**How it showed.** The value that was to be tried was set for good.

**Cause.** The two boxes stand in the form whose default button is Move.

**Fix.** Enter does nothing there.

**Test.** `tests/api/test_dashboard_commands.py`, `test_enter_in_a_trials_limits_...`.

**Cost.** None.
