# N3139: `steer --wait` gave up on a move that the next series judged

**State.** Fixed.

**Found by.** A model that tested verdicts on real processes.

**How it showed.** The detector was armed anew 0.4 s after a move. The command said "Cannot tell", and the page had the
verdict some seconds later.

**Cause.** The client passed over only an epoch without any frame.

**Fix.** An epoch that has ended within its wait is no answer yet. The client goes on with the next one at that setting,
if the ledger judges that against the epoch from before the move.

**Test.** `tests/api/test_client_steering.py`, `test_the_verdict_on_a_move_is_taken_from_the_series_that_takes_it_over`.
The case `wait_gives_up_on_a_move_that_the_next_series_judges` passes.

**Cost.** If no series follows such an epoch, the call returns only at its time limit.
