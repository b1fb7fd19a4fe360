# N341: an older indexing version came back

- **Found by** a model that had not written the code, with the audit's plan `reindexing` and then a script of its own, on real processes.
- **How it shows:** An epoch is shown at version 1. A second `reindex` is accepted while no ledger runs, and then the store and the ledgers lose their disks. Version 0 is shown again, with its cell and figures.
- **Cause:** A ledger saves an epoch's figures only once it sees that they are superseded. Those of version 1 were never saved, and those of version 0 are found. It is the gap that 3.24 has left.
- **Fix:** A result changes over to a new version only once it is saved, and every final result is saved with its windows: see [N340](N340-a-final-verdict-is-withdrawn.md), also for the cost.
  After a loss, the latest is recalled even if its epoch has left that version behind.
- **Test:** `test_a_second_reindexing_does_not_bring_the_first_version_back`, in `tests/ledger/test_lost_store.py`. On real processes version 0 came back before the fix, and version 1 stayed after it.
