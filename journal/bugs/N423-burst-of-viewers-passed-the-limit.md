# N423: a burst of viewers passed the limit

- **Found by** a model that tested the API on real processes, and had not written it.
- **How it showed:** Of 4,500 streams that were opened at once, 4,495 were served, against a limit of 4,096.
- **Cause:** The limit was checked before the wait for the store, and the viewer was counted after it.
- **Fix:** Both are one step.
- **Test:** `test_a_burst_of_viewers_does_not_pass_the_limit` in `tests/api/test_guard.py`.
- **Cost:** A viewer that is turned away costs a read of the store, which all share.
