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

`status` too says to keep the disk of a node that was retired as dead, and so does a repeated `retire`
(`tests/members/test_status_of_retired.py`).

**What is left, and why no fix is possible.** If the operator's word is wrong, and the disks are wiped against the
command's advice too, frames are still lost. That test is an expected failure. Take two runs:

1. Everything but two edge nodes and a lane has lost its power. The manual promises that frames are still saved, and they
   cannot be taken again.
2. Those three are cut off, and the rest retire the two.

The three receive exactly the same in both, which is nothing. So whatever makes them stop in the second, be it a lease, a
majority or a timer, makes them stop in the first, where it loses frames with no mistake by anybody. Nor would it close
the gap: what they acknowledge between the cut and the end of a lease lies only on their two disks as well. Only the
disks can save those frames, and a node that comes back hands them over.
