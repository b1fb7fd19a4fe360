# N1888: Each plan of a merge reads every epoch

**State.** Fixed.

**Found by.** A model that read the code. Another measured it on the ledger's service alone, and not on real processes.

**How it showed.** With 20,000 empty epochs, an hour after the last question, one plan took 0.11 s of processor time. A broker asks twice a
second. No stale result was shown.

**Cause.** A plan names each epoch with its version and count, and is made anew each time.

**Fix.** A plan has one digest for each 256 epochs, and is made from the ledger's columns. See [merging-by-digests.md](../merging-by-digests.md).

**Test.** `ledger/merge_plans::plans_and_answers_read_only_a_few_epochs`.

**Cost.** The ledger keeps 68 bytes an epoch.

**Rank.** S
