# N200: a hundred large results ended every ledger

- **Found by** a model that tested the core on real processes, and had not written the code.
- **How it showed:** With eight tags and 104 series, or 3,200 series and an open offer of a geometry, one restart of the store ended every ledger at every start.
- **Cause:** A commit of results was bounded by its keys alone. After a restart all results are written again, and a hundred of over 10.4 kB are more than the store takes.
- **Fix:** Commits are bounded by their bytes too. After an outage, the current epoch advances only as far as the results before it fit in one commit.
- **Test:** `tests/ledger/test_large_results.py`.
- **Cost:** More commits after a restart, if results are large.
