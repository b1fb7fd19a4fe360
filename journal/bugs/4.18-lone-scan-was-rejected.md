# 4.18: a lone scan was rejected, or read the position before

**Found by.** Two models, which tested steering and the connectors.

**How it showed.** 11 of 60 moves were rejected as outdated by the scan's own last move. A scan over a quick outside motor failed.

**Cause.** Results trail the agent. The client took its next epoch from them, and a trigger took the first fresh one.

**Fix.** The next epoch comes from the epoch map: see 4.1. A trigger waits for a result with frames from after it.

**Test.** `tests/api/test_client_steering.py`, `test_a_lone_scan_...`; `tests/api/test_scans_and_pv.py`,
`test_a_trigger_right_after_an_outside_move_...`.

**Cost.** A trigger takes at least the age of a result, about 0.2 s.
