# N3124: maps and tables lacked saved frames while the agent was down

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** A map said "858 of 858 frames", and was fresh, when 2,476 were saved.

**Cause.** An open epoch ended at the watermark, however old that was.

**Fix.** The API asks the edge nodes for the newest saved frame, and waits until the watermark has passed it. If the watermark stands still for 3 s, the answer is 503. If it moves but stays further behind than that, as with slow readbacks under beam, the answer ends at the watermark.

**Test.** `test_nothing_is_answered_while_saved_frames_have_no_epoch`. The case `map_lacks_saved_frames_while_agent_is_down` passes: 2,455 of 2,455.

**Cost.** A table or map of the newest epoch takes longer by the watermark's lag.
