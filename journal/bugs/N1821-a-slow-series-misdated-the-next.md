# N1821: a slow series misdated the next

**State.** Fixed.

**Found by.** A model that followed a tester's lead.

**How it showed.** After a series at 1 Hz, one at 300 Hz had a `began_unix_s` that was 10 s early, for good. Some of its first frames were 18 s early.

**Cause.** A series inherits the rate of the one before. Until its own was measured, its frames were dated by counting back at that rate.

**Fix.** Counting back stops at the last reading of the counter that did not list the series. Its first frames can still be off by the time that its rate
takes to measure (N649). A series that the agent finds at its first reading has no such bound.

**Test.** `control/slow_frame_rates::a_slow_series_does_not_misdate_the_next`, which failed first. The case failed on real processes, and passes now.

**Cost.** None was measured.

**Rank.** 2
