# Hits that hang were still pending after 11 minutes

**Found by.** A model that had not written the code, in a run of 0.3.0 on 44 machines, with an indexer of seconds.

**How it showed.** 30 hits of one epoch were pending 11 minutes after it had closed.

**Cause.** Two were found by reading. The first alone gives what was seen: see below.

- A try's limit is 40 times the usual cost, and the last is three times that. At 4 s a hit, three tries take 13 minutes.
  That is meant, since a hit that is stopped too soon is a wrong answer, and the manual gives the figure.
- A try was stopped for urgent hits until it had run for 8 times the usual cost. With moves more often than that, a hit
  that hangs began again for ever.

**Fix.** A hit is stopped once. The next time it steps aside, and runs on to its limit.

**Reproduced.** In virtual time, with two brokers, eight workers, 4 s a hit and one hit in 50 hanging, 34 hits were pending 9 minutes after the
last epoch had closed, 20 after 11, and none after 14. With 20 workers and 2 s a hit, all 100 had failed after 7 minutes. No other hit failed. So nothing
sticks: they wait for their limits. Shorter limits were rejected, since they would trade time for wrong answers. A hit that is referred to a second broker waits twice.

**Test.** `tests/refine/test_undoable_work.py`, and `tests/refine/test_hanging_hits.py`, which holds the whole centre to that bound.

**Cost.** An urgent hit may share its core with such a try.
