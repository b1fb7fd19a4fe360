# N1604: a bug in optional work could end the ledger

**State.** Fixed.

**Rank.** 3

**Found by.** A model that read the code, as a lead.

**How it shows.** An unexpected error in a glimpse or a prediction of completeness would end the ledger. No input is known that causes one.

**Cause.** They lacked the guard that other questions have.

**Fix.** Both log the error and go on.

**Test.** `test_a_bug_in_a_glimpse_does_not_end_the_ledger` in `tests/ledger/test_glimpses.py`, and
`test_a_first_prediction_is_soon_tried_again_after_a_slow_failure` in `tests/ledger/test_completeness.py`.

**Cost and limits.** None known.
