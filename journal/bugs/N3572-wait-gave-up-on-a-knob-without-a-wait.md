# N3572: `steer --wait` gave up on a knob without a wait, though the next series judged its move

**State.** Fixed.

**Found by.** A model that tested the fix of N3139 on real processes.

**How it showed.** The knob had `upset_s = 0`, as all have that do not touch the jet. The detector was armed anew 0.4 s after a
move. The command said "Cannot tell. Waiting will not help", and the next epoch said "Worse".

**Cause.** The client passed over only an epoch that had ended within its wait. The ledger hands on the move of any brief epoch.

**Fix.** The client passes over a brief epoch without a verdict too.

**Test.** `api/client_steering::the_verdict_on_a_move_is_taken_from_the_series_that_takes_it_over`, without a wait. In the
tester's script, 1 of 2 moves got no verdict before, and none of 4 afterwards.

**Cost.** As for N3139: if no series follows such an epoch, the call returns only at its time limit.

**Rank.** 2
