# N1252: a glimpse called a paused lane's frames fresh

**State.** Open.

**Found by.** A model that fixed counting, with a tester's checker.

**How it showed.** In an outage of the store or the agents, frames that had waited for seconds in a lane gave a glimpse an age of 0.1 s.

**Cause.** Beyond the watermark, a frame was dated by its arrival.

**Fix.** In part. The ledger learns how `time_s` stands to its own clock, and dates those frames by it. While there is a counter, it allows for the time
that frames have waited. A frame that it cannot date is as old as the counter's last reading.

**Attempt that fell short.** At first such a frame was still dated by its arrival, and a lane that was behind before the outage passed for prompt. In two
of ten storms on overloaded cores, glimpses were then 0.6 and 1.6 s too young. Either flaw would do that, but those logs are lost.

**What is left.** A series that begins in the outage, in a lane that stays evenly behind. Its records are those of a series that began later.

**Test.** `tests/ledger/test_glimpses.py`. These failed first: `test_frames_that_waited_in_a_lane_do_not_pass_for_fresh_while_the_store_is_away`,
`test_a_series_that_has_waited_from_its_start_does_not_pass_for_fresh` and `test_frames_of_a_lane_that_was_behind_before_the_outage_do_not_pass_for_fresh`.
The evenly late series is an expected failure.

**Cost.** In an outage, glimpses look too old, and the page hides them, for about a series' first 0.8 s. They do so throughout if `time_s` is no clock, steps
back, or stands still while the detector pauses. Each batch costs one more search of the counter's readings, which was not measured.
