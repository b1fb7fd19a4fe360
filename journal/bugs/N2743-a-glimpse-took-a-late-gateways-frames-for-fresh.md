# N2743: a glimpse took a late gateway's frames for fresh

**State.** Fixed.

**Rank.** 2

**Found by.** A model that had not written the code, with a DECTRIS stream behind a slow link, while the hutch's network lost packets (seed 816 of [the audit](../audit-of-0.7.0.md)).

**How it showed.** A glimpse gave an age of 0.55 s when the newest frame that had left the detector was 4.5 s old. The results gave the true age.

**Cause.** For an outage, each ledger learns how the frames' timestamps relate to its own clock. It allowed for a frame's wait only if a watermark had counted that frame already.
A frame usually arrives just before its watermark, so it was taken to be prompt, although the watermarks said that the counter was seconds behind.

**Fix.** While watermarks come, a frame that is not counted yet is taken to be as late as the counter. In an outage, glimpses can so be older than before by up to `counter_lag_s`.

**Test.** `test_frames_that_a_gateway_counts_late_do_not_pass_for_fresh` in `tests/ledger/test_glimpses.py`. Before the fix, frames that were 4 s late had an age of 0.01 s.

**What was left in 0.7.0.** A gateway does not know of a backlog until it has read from it, as after its restart, or after the stream has stood still. Until its next reading reaches the ledger, a glimpse of those frames was too young.
We saw 2.1 s where 8.2 s was true, and once 0.6 s where 6.0 s was. That lasted about a second at most, except in an outage of the store.
Now a frame that no reading has counted is as old as the last one that was counted, and timestamps date nothing
([N1252](N1252-a-glimpse-called-a-paused-lanes-frames-fresh.md)). The test is `test_a_backlog_that_no_reading_has_counted_yet_does_not_pass_for_fresh`.
