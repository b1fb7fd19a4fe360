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

## When the old member is a leader

Once a stopping leader gave way, this bug's test failed in about one run of 16. The survivor had then become the leader of a later term, before it was paused.
On waking, its heartbeat made one rolled-back follower panic. Two things then happened:

- It followed the other, confirmed every commit and stored none. The third could not join, probably since it took its list of members from the survivor.
  The survivor could not be replaced, because its vote was needed. That lasted until the test gave up, after 60 s.
- It won, and the store went back to its past.

| Option | Result |
|---|---|
| Give up a member that applies nothing and matches no other | No hang in 60 runs, but one of them went back to the old past |
| Do not give way at a stop | Not tried. It would hide both, as any election can give the survivor a later term |
| **Members that start from their disks remove one that has no part in their quorum, before they serve** | 30 runs of 30 pass. etcd ignores a removed member, which then joins empty, as it would have anyway |

The new test, of a waking leader, failed in two runs of four without the rule. The rule's cost: if one of the two dies before the third is back, the cluster is founded anew, which takes 12 s.
