# N632: nothing is committed on a rack that returns as the other dies

**State.** Open.

**Found by.** A model that listed the known bugs of release 0.5.0.

**How it showed.** Of two racks, B dies. Then A dies, and B returns. Frames are saved, but results stay stale until a node of A is back or A is
retired.

**Cause.** While A was alone, its watermarks promised that no commit would rest on B alone, so that the store can open without B.

**Why no fix is possible.** With only two failure domains, that is. Suppose that B may commit, then dies with the agents, and A returns with a store
from the moment of its own death. All that A and the store then hold is the same as after a power cut with B dead throughout, in which the store must
open. It would forget B's commits. So one of the two orders of failure must wait. A third keeper settles it, and a third rack is one. Making the
archive one was considered and not built: opening the store without a rack would then need the link, which it does not today.

**Test.** `tests/control/test_dead_racks.py` has the expected failure. Two new tests there show the ways out: counting goes on once the dead rack is
retired, and at once with three racks.

**Attempt that failed.** Letting any two nodes keep a watermark made the expected failure pass. But a rack then committed alone although the other may open
the store without it, which is the forgotten commit above, and an agent that reached one of three racks kept its lease (N806). Three tests failed, and it was undone.
