# 8.4b: an etcd member served its own past for good

**Found by.** The model that was looking for the cause of 8.4, with real etcd members under store nodes in a test.

**How it showed.** Two members' disks are copied, there is one election, and more is committed. Those two come back from
the copies while the third is paused, and commit more than was lost. The third wakes. From then on its store node
answered with the lost values and the later ones mixed, and no node had an alarm.

**Cause.** The two used the lost term again, so Raft took the third's entries for theirs. It applied all later commits,
which was the whole proof that a doubted node had to give, besides a peer's word that it had no doubt itself.

**Fix.** The peer also gives a digest of its keys and their revisions. The doubted node's member must have the same at that
revision, or it is replaced like a damaged one.

**Test.** `test_a_member_that_outlives...[True]` in `tests/control/test_etcd.py`, and `test_etcd_watch.py`.

**Cost.** Two reads of all keys, without their values, when a node has been without a quorum or has just joined.
