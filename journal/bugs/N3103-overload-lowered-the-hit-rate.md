# N3103: an overload lowered the hit rate beyond its limits

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** The final hit rate was 14.6% (13.2 to 16.5), and the truth 35%.

**Cause.** An epoch's mean weighed each slice by the frames that were kept, and an overloaded lane keeps less of a rich second.

**Fix.** The frames that arrived stand in for those that are missing within 0.2 s, or within twice the distance to the nearest that arrived (`counts/stand_ins.py`). The factors enter the hit rate,
the indexing rate, the yield and the resolution, of tags too. Uneven weights widen the limits. The levels at a move are local in time, and needed no change.

**Test.** The last test of `tests/verdicts/test_lost_stretches.py` draws 20 epochs with uneven loss and outages. The case `overload_lowers_the_hit_rate_beyond_its_limits` gives 33.1% (30.2 to 37.6) for a true 35.2%.

**Cost.** A few array operations for each estimate of an epoch with missing frames.

**What is left.** A change that lies wholly within an outage cannot be seen. Maps and the counts `hits` and `included` are still of the frames that arrived.
