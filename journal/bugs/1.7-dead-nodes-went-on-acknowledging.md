# Nodes retired with `--dead` went on acknowledging

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** Two nodes were cut off with their lane, retired, and called safe to switch off. They acknowledged 396
more frames, which were lost with their disks.

**Cause.** An island cannot tell its retirement from an outage.

**Fix.** `--dead` tells the operator to keep the disk, and a node that comes back hands over what it has. It takes two
nodes to acknowledge, so a second silent edge node is retired only with `--powered-off`. The case now stops at that
refusal.

**Test.** `tests/members/test_refusals.py`.

**Cost.** A member's entry has the new field `may_run`. Older lists read as before.

**What failed, and what is left.** If the operator's word is wrong and the disks are wiped too, frames are still lost.
That test is an expected failure. Only a lease could close it: a node would stop acknowledging whenever it could not
renew one, so every outage of the control store would stop the saving. That would lose frames far more often.
