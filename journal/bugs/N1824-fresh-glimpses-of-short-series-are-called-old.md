# N1824: fresh glimpses of short series are called old

**State.** Fixed.

**Found by.** A model that tested the fix of N1252 on real processes.

**How it showed.** With the store paused and a new series every 0.5 or 1 s, about 80% of glimpses claimed an age over 2.5 s. Their frames were at most 0.62 s old.

**Cause.** The fix of [N1252](N1252-a-glimpse-called-a-paused-lanes-frames-fresh.md). `DetectorClock` forgets its offset at each run, and until two samples agree, a frame is as old as the counter's last reading.

**Fix.** That class is deleted, and the ledger reads the counter from its gateway in an outage. See N1252.

**Test.** `test_the_start_of_each_short_series_in_an_outage_is_fresh` in `tests/ledger/test_glimpses.py` was an expected failure.

**Cost.** That of N1252. A series' glimpses are too old until it has its run, which takes half a second without an agent.

**Rank.** 3
