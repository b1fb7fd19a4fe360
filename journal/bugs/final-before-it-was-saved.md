# After a lost store, a result was shown as final before it was saved

- **Found by** a model that put back the wipe between `closed` and `final` in `tests/ledger/test_failover.py`, which a wait had taken out.
- **How it showed:** An epoch that was `closed` before the wipe was `final` in the first result after it.
- **Cause:** There are two moments. In the old test's, the final result had been saved 3 ms before the wipe. Nothing that survives tells whether it was
  shown, so `final` is the only safe answer, and the old demand for `closed` cannot be met. In the other moment it was not saved, and was shown as final all
  the same, because releases before 0.4 showed final results without saving them. A second loss could then have changed its calls.
- **Fix:** Each record of final results names the epoch from which all are saved first. From there on, a restored ledger waits for the save like any other.
- **Test:** `test_a_loss_between_closed_and_final_shows_final_only_if_that_result_is_saved` wipes at both moments, and demands the exact state of each.
- **Cost:** One optional field in the record.
