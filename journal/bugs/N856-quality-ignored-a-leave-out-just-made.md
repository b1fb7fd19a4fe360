# N856: quality ignored a leave-out just made

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** With 53 frames left, `quality` was `current` with 977.

**Cause.** The API kept answers for a second.

**Fix.** An answer is shared only among requests that came before it was made.

**Test.** `tests/ledger/test_merge_plans.py`, `test_an_answer_is_shared_only_by_those_who_asked_before_it_was_made`. The case fails on 0.5.0
and passes now, on real processes.

**Cost.** An answer takes up to 0.2 s longer, and a crowd asks the ledger five times a second in place of once.
