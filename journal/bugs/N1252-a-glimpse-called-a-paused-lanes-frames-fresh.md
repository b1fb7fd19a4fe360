# N1252: a glimpse called a paused lane's frames fresh

**State.** Fixed.

**Found by.** A model that fixed counting, with a tester's checker.

**How it showed.** In an outage of the store or the agents, frames that had waited for seconds in a lane gave a glimpse an age of 0.1 s.

**Cause.** Beyond the watermark, a frame was dated by its arrival.

**Fix.** Only the detector's counter dates a glimpse. While no watermark comes, each ledger reads the counter from its gateway, 20 times a second, with a request that changes nothing.
A frame that no reading has counted yet is as old as the last one that was counted. `DetectorClock`, which guessed ages from the frames' timestamps, is deleted.

**Attempts that fell short.** Up to 0.7.0, the ledger learnt how `time_s` stands to its own clock. At first a frame that this could not date was still dated by its arrival, and a lane that was behind before the outage passed for prompt. In two
of ten storms on overloaded cores, glimpses were then 0.6 and 1.6 s too young. Either flaw would do that, but those logs are lost.

Even then, a series that began in the outage, in a lane that stayed evenly behind, looked like one that began later. Short series looked too old ([N1824](N1824-fresh-glimpses-of-short-series-are-called-old.md)).

**Test.** `tests/ledger/test_glimpses.py`, whose hutch now has a gateway. `test_a_series_that_is_evenly_late_from_its_start_does_not_pass_for_fresh` was an expected failure.
The cases `history/glimpse_calls_old_frames_fresh` and `history/restarted_ledger_gives_no_glimpse` pass.

**Cost.** Ledgers must reach the counter's address. If they cannot, or the gateway is of 0.7.0, a glimpse in an outage is as old as the last watermark, and the page hides it.
Ages are higher by the time between two readings.
