# N402: lost hits were not listed as failed

- **Found by** a model that tested the core on real processes.
- **How it showed:** After two edge disks were wiped with the workers down, the stories of 69 hits said `failed` for the reason `lost`, and the list `failed` was empty.
- **Cause:** The list took only the reasons that a worker gives.
- **Fix:** It takes `lost` too.
- **Test:** `test_hits_that_are_lost_before_they_have_an_outcome_are_listed_as_failed`, in `tests/ledger/test_failover.py`.
