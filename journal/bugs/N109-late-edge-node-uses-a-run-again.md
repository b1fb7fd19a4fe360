# N109: a restore with a late edge node used a run again

**Found by.** A model, on real processes.

**How it showed.** A backup is put back with the link up, and edge0 starts last. The store opened on the copy, run 2 was used again, and its
old hits counted in the new one.

**Cause.** The archive gives everything back to one edge node. The agent was content that some node had it, and then read the witness
without waiting for the node that had been silent, which was that one.

**Fix.** The past counts as whole only once the agent has itself read every witness batch that the archive lists. Otherwise it leaves out
run numbers, as when the archive is away.

**Test.** `test_a_backup_is_not_opened_before...` in `tests/control/test_lost_hutch.py`.

**Cost.** None.
