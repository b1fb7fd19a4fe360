# 4.24: Move ended a colleague's trial in silence

**Found by.** A model that tested the page in a browser.

**How it showed.** The page said that nothing was moved, and the trial was left at the worse setting.

**Cause.** Any command ends a trial, and neither the page nor the reply said so.

**Fix.** While a trial runs, the page sends only Cancel and Stop, and says why. A rejection that ends a trial says so to every
client.

**Test.** `tests/api/test_dashboard_commands.py`, the trial's test; `tests/api/test_trial_runner.py`,
`test_a_rejected_command_ends_it_...`.

**Cost.** None.
