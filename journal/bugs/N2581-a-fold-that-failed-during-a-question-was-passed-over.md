# N2581: a fold that failed during a question was passed over

**State.** Fixed.

**Found by.** A model, by reading.

**Cause.** A comparison or a summary folds the newest rows first, and any error in answering a question only refuses that question. So the ledger would have gone on from counts
that were half changed. No such error is known to have happened.

**Fix.** After a fold has failed, every later one fails too. The ledger then ends, and starts again from its checkpoint.

**Test.** `ledger/spare_time::a_fold_that_fails_during_a_question_ends_the_ledger`.

**Rank.** 2
