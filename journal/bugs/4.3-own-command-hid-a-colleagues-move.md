# 4.3: on the page, one's own command hid a colleague's move

**Found by.** A model that tested the page in a browser.

**How it showed.** A step typed before a colleague's move was accepted, if Stop, Confirm or the advice's button was pressed in
between.

**Cause.** The page looked only at the cause of the newest epoch.

**Fix.** It asks for the sequel of the epoch at which the value was typed, which looks at every epoch since: see 4.1.

**Test.** `tests/api/test_dashboard_commands.py`, the two tests named `test_ones_own_...`.

**Cost.** None.
