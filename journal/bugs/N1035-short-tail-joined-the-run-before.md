# N1035: the short tail of an acquisition joins the run before

**State.** Open.

**Rank.** 2

**Found by.** A model that tested the new joiner.

**How it showed.** After an outage across a start, with the numbers set back, the last 0.5 s or less count in the earlier epoch.

**Cause.** The fix of N1006 needs 0.5 s of frames to rule out a backlog.

**Tried.** Nothing yet, for lack of time. Judging the pace by whatever has come at the time limit may do.

**Test.** `tests/adapters/test_jungfrau_joiner.py`, expected to fail.

**Cost.** None.
