# 4.22: parts of the page did not age

**Found by.** A model that tested the page in a browser.

**How it showed.** Positions, "Moving…" and Best stayed bright while the ledger was paused. Coverage and Diffraction were the last
epoch's for 2 s. An old report said where the knobs "are".

**Cause.** Only the stream had an age, and the other parts followed the table's poll.

**Fix.** Each part turns grey with its own source. A move is told from its decision. Parts change over with the stream's epoch. A
report says when the knobs have been moved since. A mistyped token gives way to the one that worked.

**Test.** `tests/api/test_dashboard_ages.py`, and the trial's test in `tests/api/test_dashboard_commands.py`.

**Cost.** None.
