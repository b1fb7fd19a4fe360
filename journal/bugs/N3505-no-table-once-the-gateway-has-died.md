# N3505: no table or map of the newest epoch once the gateway has died

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested the fix of N3124 on real processes.

**How it showed.** A gateway at 300 Hz was killed under beam, and stayed down. The result counted 420 frames. The table was still refused 20 s later, in words that blame the agent.

**Cause.** The last frames were saved after the counter's last reading, so they have no epoch. `await_epochs` gives them up only after a fresh reading.

**Fix.** If an agent is at work but its watermark does not reach the newest saved frame in 3 s, the answer is given and says that it leaves frames out: `lacks_newest`, a sentence in a map's `coverage`, and a warning in Python.
That also marks the answers behind slow readbacks, which were partial and did not say so. Without an agent it is still refused, since waiting then helps.

The first version took only a new watermark for a sign of life, and passed the test. On real processes a map was still refused, because an agent without a counter commits one seldom, and none if the knobs are silent too. Its lease now counts as well.

**Test.** `test_the_counted_frames_can_be_read_once_the_counter_has_died` was an expected failure. `tests/shots/test_client_tables.py` checks the warning.

**Cost.** Each such question takes 3 s. A client of 0.7.0 ignores the mark on a table.
