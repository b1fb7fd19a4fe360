# N1024: quality repeated a mended failure

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** It said that there was no worker, 25 s after one had started.

**Cause.** A question that nobody asks keeps its last answer, and the client stops at `failed`.

**Fix.** A failure is dropped when its question is taken up again.

**Test.** `tests/ledger/test_merge_plans.py`, `test_a_failure_that_nobody_has_looked_at_lately_is_not_repeated`.

**Cost.** None.

**Rank.** 3
