# N1252: a glimpse called a paused lane's frames fresh

**State.** Open.

**Found by.** A model that fixed counting, with a tester's checker.

**How it showed.** In an outage of the store or the agents, frames that had waited for seconds in a lane gave a glimpse an age of 0.1 s.

**Cause.** Beyond the watermark, a frame was dated by its arrival.

**Fix.** The ledger learns how `time_s` stands to its own clock, and dates those frames by it.

**What is left.** That takes a second of prompt frames of the same series. A series that begins in the outage, and waits in its lane from the start, is
still dated by its arrival. So is one whose `time_s` is no clock.

**Test.** `tests/ledger/test_glimpses.py`, `test_frames_that_waited_in_a_lane_do_not_pass_for_fresh_while_the_store_is_away`, which failed first.
`test_a_series_that_has_waited_from_its_start_does_not_pass_for_fresh` is an expected failure. The tester's case was not run again.

**Cost.** If `time_s` steps back in an outage, or stands still while the detector pauses, glimpses look too old until the outage or the series ends.

**Seen since.** In two of ten storms on overloaded cores, glimpses were 0.6 and 1.6 s older than they said, within 3 s of an edge node's return. That is not traced.
