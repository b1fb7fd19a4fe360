# Clock times were wrong after 15 pauses in one epoch

**Found by.** A model that tested this round's code, and had not written it.

**How it showed.** Clock times were 20.7 s off.

**Cause.** An epoch keeps one pair of frame and time for each pause, and had room for 16.

**Fix.** In part: it has room for 512. Every result carries the list, so it needs a bound. Beyond it, only the frames
since the latest pause have their right time. Ending the epoch there was rejected, since clock times are to decide nothing.

**Test.** `tests/control/test_dating.py`, with an expected failure for 600 pauses.

**Cost.** Up to 10 KB more in each result of an epoch that has so many pauses.
