# 4.20: the result PV had no alarm on a stale yield

**Found by.** A model that tested the clients and connectors and had not written the code.

**How it showed.** Its value stood still for 12 s with severity 0. A Bluesky trigger ignored that too.

**Cause.** Both looked only at the edge's age.

**Fix.** Both use the terminal's rule. The PV is INVALID, a trigger on an indexed metric fails, and a reading has NaN for figures
that are stale.

**Test.** `tests/api/test_scans_and_pv.py`, the last two tests.

**Cost.** None.
