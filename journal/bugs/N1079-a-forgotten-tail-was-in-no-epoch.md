# N1079: the forgotten tail of the last series was in no epoch

**State.** Fixed.

**Found by.** A model that tested the core.

**How it showed.** A series ended while agent or gateway was away, and the restarted gateway had forgotten its count. 760 of 1,383 acknowledged frames were in no epoch
until the next arming.

**Cause.** The agent searched the edge nodes for runs after the current one and before it, but never for the rest of the current one.

**Fix.** While the counter lists the current series only from a note, or not at all, the agent searches beyond its count every second. What it finds gets a
transition once it has ceased to grow, dated from the last counted frame. Numbers that time does not allow are left to the next arming, as strays.

**Test.** `tests/control/test_forgotten_tails.py`, which failed first. The finder's case passes on real processes.

**Cost.** One more search a second in that state.

**Rank.** 1
