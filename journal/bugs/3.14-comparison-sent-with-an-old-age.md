# 3.14: a comparison was sent with an old age

**Found by.** A model that tested counting and had not written the code.

**How it showed.** A result that had waited for the ledger said that it was fresh.

**Cause.** The route took the result before it asked the ledger.

**Fix.** It takes it afterwards.

**Test.** `tests/api/test_statuses.py`, `test_a_comparison_has_the_age_of_the_moment_at_which_it_is_sent`.

**Cost.** None.
