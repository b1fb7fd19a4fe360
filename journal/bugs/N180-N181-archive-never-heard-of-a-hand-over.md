# Archive nodes never heard of the hand-over of an earlier experiment

**Found by.** A model that tested the operator's tools on real processes.

**How it showed.** Three archive disks were replaced in turn by retire, wipe and add. The hutch then listed no archive node
for the earlier experiment, and its export lacked 491 of 2,315 hits (N180). After both edge nodes were replaced, no archive
machine could export the earlier experiment (N181).

**Cause.** The steward sent an earlier experiment's new list only to edge nodes, ledgers and agents. So the next archive
node to leave took a retired taker for active, and did not bring it back into the list.

**Fix.** Archive nodes are told too, with a message that only they answer. An archive node is retired only once the active
ones have saved the change. A node that was away is told when it is back.

**Test.** `tests/members/test_earlier_experiments.py`: a new disk in each archive node in turn, and an archive node that was away.

**Cost.** One new message. The centre's secret can send it, and could already change those lists on archive nodes.

**Later.** The agents remembered only while they ran whom they had yet to tell. The fix of N194 replaced that.
