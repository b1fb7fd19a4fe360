# 2.29: a second loss during a rejoin stopped the store for long

**Found by.** A model that tested 0.3.0 on real processes and had not written the code.

**How it showed.** Results were stale for 14 to 16 s.

**Cause.** One voter and one member without a vote waited 12 s for a quorum that could not come.

**Fix.** They found a new cluster as soon as both doubt the old one, after 2 s without a quorum.

**Test.** `tests/control/test_membership.py`.

**Reruns.** The case allows 5 s. It took 4.0 s on etcd 3.5.16 beside one other cluster, and 5.5 s on 3.4.23 with its four cores
shared by four clusters and a test run.

**Cost.** A voter that is only paused for that long during a rejoin also costs a rebuild from the witness.
