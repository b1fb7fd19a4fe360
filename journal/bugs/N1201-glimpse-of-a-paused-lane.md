# N1201: a glimpse called a paused lane's frames fresh

**State.** Fixed.

**Found by.** A model that tested the register of runs.

**How it showed.** With the store away, frames that had waited 3 s in their lane had an age of 0.1 s.

**Cause.** Without a watermark, a glimpse's age began when its frames were saved.

**Fix.** It now adds how much later they came than the promptest frame of their run, by their timestamps. A run whose very first frames are late has
no such frame.

**Test.** `tests/ledger/test_glimpses.py`, `test_frames_that_waited_in_their_lane_are_not_fresh_while_the_store_is_away`, seen failing without the
fix. Not run on real processes.

**Cost.** In an outage, a `time_s` that leaves out pauses makes glimpses look older than they are.
