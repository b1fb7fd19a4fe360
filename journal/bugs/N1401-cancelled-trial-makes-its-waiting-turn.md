# N1401: cancelled trial makes its waiting turn

**State.** Open.

**Rank.** 3

**Found by** a model, with a table of every ending at every stage of a move.

**How it showed.** A trial is cancelled while its accepted turn waits for the gateway. The turn is made when the gateway is back, and the trial then returns to the old setting.

**Cause.** A trial keeps its permit for the way back, and only the permit's end drops an unsent move.

**Fix.** None yet. A stop from the runner was considered: if the move has just been sent, it would leave the knob midway, which the runner cannot tell from a turn by hand. The agent needs a request that drops a move only if it is unsent.

**Test.** `tests/api/test_every_ending.py`, whose cases `trial-cancel-unsent` and `quick-cancel-unsent` are expected to fail.

**Cost.** None.

**Tried, and undone.** Commit 7aa78fc7 called the waiting turn off. Since the gateway may have begun it, any rest between start and target then counted as the
trial's own. A model that tested this turned the knob by hand in the outage, and the trial drove it back, which is worse. That case passes on real processes since the
revert. The turn is also made after the client is lost. Left to try: call the turn off, and go back only if the knob is at its target.
