# N2600: a glimpse mixed late frames with new ones

**State.** Fixed.

**Rank.** 2

**Found by.** A model that had not written the code, with the audit's random faults (SQLite, seed 302).

**How it showed.** A series waited some seconds for its run, and the jet moved meanwhile. While the lanes caught up, a glimpse gave a hit rate of 15% and an age of 0.8 s. The true rate had been 10% for 5 s, and 30% before.

**Cause.** A glimpse took the highest thousand numbers among the frames that had arrived in the last second. Lanes that catch up send new and old frames together, so these spanned 7 s. The age was that of the newest.

**Fix.** It takes only frames whose numbers lie within a second of the newest, and so may have fewer.

**Test.** `test_old_frames_that_arrive_late_stay_out_of_a_glimpse_of_new_ones` in `tests/ledger/test_glimpses.py` failed before.
