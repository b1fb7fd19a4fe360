# The outbox's limit on delay had been loosened

**Found by.** A model that read the git history.

**How it showed.** `test_outbox.py` allowed 0.185 s at 0.6 of the needed capacity, where it had allowed 0.1 s.

**Cause.** A lane kept one stretch of each period, whose end waited for all the frames before it.

**Fix.** Once frames keep being lost, each third of a period has a stretch of its own. The later two rank behind the
first 40 ms of the first, so a deep overload keeps the same single stretch. The limit is 0.1 s again.

**Test.** `tests/edge/test_outbox.py`. The tests of freshness and of unbiased hit rates pass unchanged.

**Cost.** An overloaded lane compares three times as many blocks to choose the next.
