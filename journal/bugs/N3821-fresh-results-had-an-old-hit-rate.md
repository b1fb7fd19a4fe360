# N3821: a fresh result had no hit rate, or one that was almost 3 s old

**State.** Fixed for the epoch's hit rate.

**Rank.** 2

**Found by.** A model that tested the clients on real processes.

**How it showed.** While the judging process was paused, a result that was not stale had 781 hits in 2,000 frames, and a hit rate of 0.06. After a move it had none for 2 s.

**Cause.** A result's age is that of its counts, but its hit rate came from the last finished assessment.

**Fix.** Once the counts are 0.3 s ahead of that assessment, the rate follows them, with limits that take in the old ones and the new. Without any assessment the limits are 0 and 1.
Publishing the assessment's age instead would have made results stale though their counts are fresh. Judging on the spot would have held up the commits.

**Test.** `tests/ledger/test_judging_process.py::test_a_fresh_result_has_a_fresh_hit_rate_while_the_judging_process_is_late`.

**What is left.** Each tag's rate, the yield and the verdict still wait for the assessment, for up to 2 s in such a fault. Their counts do not.

**Cost.** None.
