# N3514: a new agent lengthened a transition

**State.** Fixed. The margin was small until [the agent read quickly during a command](../the-age-of-a-result.md#transitions).

**Found by.** Models that ran the tests after the fix of N3101. It was seen only in virtual time.

**How it showed.** A change that was carried out just after the agents had restarted had a transition of 0.385 s, where 0.38 s is allowed.

**Cause.** Since N3101, the watermark trails by the lateness of a saved frame's date and by up to one more reading of the counter. A new agent has few frames to narrow that down.

**Fix.** The agent asks for a run's first ten frames every 0.02 s instead of every 0.1 s. Every 0.05 s gave 0.381 s, and asking quickly only after the first frame gave 0.385 s.

**Test.** `test_the_frames_of_an_outage_during_a_load_stay_in_the_old_epoch`, unchanged, gave 0.378 s with that fix alone. With the quick readings it gives 0.342 to 0.357 s, over 12 seeds of each of its two cases.

**Cost.** Until ten frames of a run are found, each edge node gets 50 small questions a second instead of 10.
