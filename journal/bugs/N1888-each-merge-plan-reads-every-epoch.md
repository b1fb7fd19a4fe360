# N1888: Each plan of a merge reads every epoch

**State.** Open.

**Found by.** A model that read the code. Another measured it on the ledger's service alone, and not on real processes.

**How it showed.** With 20,000 empty epochs, an hour after the last question, one plan took 0.11 s of processor time. A broker asks twice a
second. No stale result was shown.

**Cause.** A plan names each epoch with its version and count, and is made anew each time.

**Fix.** None was tried. Keeping the plan needs every change of an epoch to void it, and a miss would give wrong figures.

**Test.** `ledger/merge_plans::a_plan_at_rest_does_not_read_every_epoch_again` is an expected failure.

**Cost.** None.

**Rank.** S
