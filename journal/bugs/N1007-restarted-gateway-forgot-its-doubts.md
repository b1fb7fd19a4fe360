# N1007: a restarted gateway saved earlier hits as blanks

**State.** Open.

**Rank.** 1

**Found by.** A model that tested the first fixes of this round.

**How it showed.** `min_peaks` was raised while the gateway was down. 111 of 166 earlier hits lost their pixels.

**Cause.** The doubt was only in the lane's memory.

**Partial fix.** Edge nodes tell lanes the settings that they have replaced within the hour. Those are in doubt until a lane's first punctual frame. Two attempts still lost most hits on real processes: the backlog went raw while the reducer was loading, and it was read before any node had answered.

**Test.** `tests/adapters/test_late_frames.py`.

**Cost.** A gateway that starts within an hour of a change holds its frames until its reducer is built.

**What is left.** The tester's script still failed in 4 of 34 runs on real processes, three at once, for a cause that was not found. Moving `told_of_lateness` to the receiver's constructor was followed by 18 passes, but should make no difference.
The expected failure shows another gap. The nodes keep this in memory, so it is lost if all of them restart as well before the gateway is back.
