# N1007: a restarted gateway saved earlier hits as blanks

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the first fixes of this round.

**How it showed.** `min_peaks` was raised while the gateway was down. 111 of 166 earlier hits lost their pixels.

**Cause.** The doubt was only in the lane's memory.

**Tried.** Edge nodes told lanes what they had replaced, and lanes held doubted blocks back from going raw. That still failed in 4 of 34 runs. A build with logging failed twice in about 35, by one hit each, and one log shows why.
The backlog had been read before any node answered, so its set of possible settings held only the old ones. A set of one passed for no doubt, so a block went raw while the reducer was loading, and nodes knew nothing of doubts.

**Fix.** The rule was replaced (`edge/settings/doubts.py`). The agent commits the replaced settings with each `Reduction`, so no restart loses them. Beyond twelve, the oldest are merged into the loosest. The gateway gives each block its earliest time of capture, and a raw block carries that to the node as a generation.
Lanes and nodes apply one function, so it no longer matters where a block is reduced. The spans, the sets, the hour and the wait for the reducer are deleted.

**Test.** `tests/adapters/test_late_frames.py`, seen to fail without the fix. The tester's script then passed 37 of 37 runs on real processes, mostly three at once. The last 30 also asked for the hits' peaks.

**Cost.** Up to 3 KB more in the agent's head, and about 50 bytes for each replaced setting in each answer to a lane. A DECTRIS gateway reads the detector's clock before its first image, which takes 0.2 s, and at most 2 s. The fix caused N1063 and N1064.
