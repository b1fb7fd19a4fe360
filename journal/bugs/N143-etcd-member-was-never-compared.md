# N143: an etcd member that heard no peer was never compared

**Found by.** A model that read the fix of 8.4b. Another showed it with real etcd members, and the peers' silence patched in.

**How it showed.** As in 8.4b, but the third node heard no peer for a moment as it woke. It then served the lost values for good.

**Cause.** Without an undoubted peer, a node sealed the store and trusted itself. A seal does not mend a member with another history.

**Fix.** Such a node first needs one other whose member has the same digest, doubted or not. Two of three are a majority.

**Test.** `test_a_member_that_outlives...[True-6]` in `tests/control/test_etcd.py`.

**Cost.** A doubted node serves nobody while it hears no other node's process, even if their members run.

The older case of the flipped bit pauses both other store nodes while the damaged one is rejoining, and now stops in its set-up. A copy that first waits 15 s passes.
