# N1824: fresh glimpses of short series are called old

**State.** Open.

**Found by.** A model that tested the fix of N1252 on real processes.

**How it showed.** With the store paused and a new series every 0.5 or 1 s, about 80% of glimpses claimed an age over 2.5 s. Their frames were at most 0.62 s old.

**Cause.** The fix of [N1252](N1252-a-glimpse-called-a-paused-lanes-frames-fresh.md). `DetectorClock` forgets its offset at each run, and until two samples agree, a frame is as old as the counter's last reading.

**Fix.** None was tried. That of N1252 stays, since an age that is too low is worse than one that is too high.

**Test.** The expected failure `ledger/glimpses::the_start_of_each_short_series_in_an_outage_is_fresh`.

**Cost.** None.

**Rank.** 3
