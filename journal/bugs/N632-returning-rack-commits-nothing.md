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

**Looked at again, after [N1903](N1903-a-rolled-back-rack-opens-an-old-store.md).** A now opens the store without B only if one of its nodes has kept running. So B could safely go on alone if A were known to be dead, and not merely cut off.
Silence cannot show that. A refused connection would pass the finder's script, which kills processes, but a rack without power refuses nothing, and a firewall refuses for the living.

The proposal to let the store's machine keep watermarks fails too. Take two histories, in both of which B is dead first and A stays up:

1. The control machine restarts.
2. A is cut off, B returns and commits, and then dies. The control machine is rolled back to before those commits, and A is connected again.

A has heard nothing in either, and the control machine has the same disk, whatever is kept on it. If B may commit alone, the store must therefore stay closed in the first history too.
That would trade this bug for a stop at every restart of the control machine beside a dead rack, which is the likelier of the two.

**A lease was weighed too.** A's word could lapse when it has heard no agent for some time, and B could commit alone after that time. That is safe. But it is the same trade with a dial: whatever time cures this bug within
the finder's 30 s also keeps the store closed after any reboot of the control machine beside a dead rack. It was not built.
