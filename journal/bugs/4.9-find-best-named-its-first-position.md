# 4.9: `find_best` named its first position without a measurement

**Found by.** Two models, which tested the answers and the connectors.

**How it showed.** Without a cell, the plan succeeded and drove to the first position, the worst.

**Cause.** The best began as the first position, and positions without a yield were skipped.

**Fix.** Without a cell it goes by hit rate, as verdicts do. A trigger waits for its first outcomes, and a search that measured
nothing fails.

**Test.** `tests/api/test_scans_and_pv.py`, the first two tests.

**Cost.** None.
