# N690: a failing merge stayed working

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** Read in the code: a child that kept dying showed only in the log.

**Cause.** Nothing told the ledger.

**Fix.** From the second failure until the merge is next whole, every answer is `failed` with the error.

**Test.** `tests/ledger/test_merge_plans.py`, `test_a_merge_that_keeps_failing_says_why_until_it_succeeds`. Not run on real processes.

**Cost.** None.
