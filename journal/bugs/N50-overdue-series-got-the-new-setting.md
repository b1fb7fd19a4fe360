# Series that only a paused gateway got were counted under a later setting

**Found by.** A model that tested the fixes of 3.6 and 3.16 on real processes, and had not written them.

**How it showed.** A standby was paused while series of two images were taken. Four lay wholly in its sockets. It woke after a
move, and they became steady epochs at the new setting. Release 0.3.0 sent them to transitions.

**Cause.** The agent takes a late frame to be no older than the newest that it has counted. That holds only while series are
listed in the order in which they were taken, and an overdue one is listed after the series that followed it.

**Fix.** An overdue series stays marked, also in a standby's copy, and is listed as `misjudged`, so the agent drops that bound.
A later series is compared with the newest that is not overdue, since overdue ones may be listed one by one.

**Test.** `test_series_that_only_a_paused_gateway_got_never_count_under_a_later_setting` in `tests/adapters/test_dectris_series.py`.

**Cost.** Such a series goes to a transition even if nothing has moved.
