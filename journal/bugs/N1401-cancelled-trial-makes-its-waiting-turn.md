# N1401: cancelled trial makes its waiting turn

**State.** Fixed.

**Rank.** 3

**Found by** a model, with a table of every ending at every stage of a move.

**How it showed.** A trial is cancelled while its accepted turn waits for the gateway. The turn is made when the gateway is back, and the trial then returns to the old setting.

**Cause.** A trial keeps its permit for the way back, and only the permit's end drops an unsent move.

**Fix.** A cancelled trial whose turn has waited for 0.25 s withdraws its turn number 0. The agent then calls off an unsent turn, as at the permit's end, and still allows the last move. An agent of 0.5.0 only rejects that command.
A plain stop from the runner was considered, and would also halt a turn that is running. Even so, the gateway may have begun the turn without an answer, so any rest between its start and its target counts as the trial's own.

**Test.** `tests/api/test_every_ending.py`: `trial-cancel-unsent` and `quick-cancel-unsent` were expected to fail, and a new test loses the gateway's answer. No real process was run.

**Cost.** If a hand turns the knob to such a place just then, the cancelled trial still goes back.
