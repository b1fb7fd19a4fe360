# N496: indexing again erased what moves had done to the crystals

- **Found by** a model that reviewed the verdicts, as a lead. Another reproduced it on made-up books.
- **How it showed:** Four moves had each halved the indexing rate for 4 s, so the next such upset got no verdict. After all epochs were indexed again, it was called `worse`.
- **Cause:** The epochs of the current verdict are indexed first. They started from the lessons of earlier epochs that had no outcomes yet, and were not weighed again.
- **Fix:** An epoch hands on the lessons of its superseded version until it retires with the new one.
- **Test:** `tests/verdicts/test_upsets_after_reindexing.py`. The case was not run on real processes.
- **Cost:** The old evidence stays in memory meanwhile. It is in no checkpoint, so a ledger that starts during the indexing learns the upsets afresh, as at the start of a shift.
