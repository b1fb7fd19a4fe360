# N1007: a restarted gateway saved earlier hits as blanks

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the first fixes of this round.

**How it showed.** `min_peaks` was raised while the gateway was down. 111 of 166 earlier hits lost their pixels.

**Cause.** The doubt was only in the lane's memory.

**Fix.** Edge nodes tell lanes the settings that they have replaced within the hour. Those are in doubt until a lane's first punctual frame. Two attempts still lost most hits on real processes: the backlog went raw while the reducer was loading, and it was read before any node had answered.

**Test.** `tests/adapters/test_late_frames.py`.

**Cost.** A gateway that starts within an hour of a change holds its frames until its reducer is built.

The nodes keep this in memory, so it is lost if all of them restart as well before the gateway is back.
