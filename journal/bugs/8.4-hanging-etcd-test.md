# 8.4: a test of etcd hung on 3.5

**Found by.** A model, in the outside tests of 0.3.0.

**How it showed.** `test_a_member_that_outlives...` hung in 3 of about 25 runs on etcd 3.5 under load. On Debian's 3.5.16, with
four overloaded cores, it failed in 3 of 19 runs: one hang, and two reads of an empty store.

**Cause.** The test had a witnessed store and no agent, and load brings two events that need one.

- The hang: in its set-up every plain commit was refused for 120 s, while no member was replaced. That is the seal,
  which follows any 2 s without a quorum, and which nobody opened.
- The empty store: elections during the set-up give the old member a later term than the two that are rolled back. When
  it wakes, it leads them. They panic, or take no entry, and after 12 s the cluster is founded anew, sealed and empty,
  as designed. Forced elections showed the panic and the new cluster.

Reading had shown another way to hang: a member that applies no write was found out only if a peer vouched for it.
Forcing exactly one election showed a wrong answer, which has [a file of its own](8.4b-etcd-member-serves-its-own-past.md).

**Fix.** A doubted node proves that its member applies writes whatever its peers say. The test stands in for the agent: it
writes past a seal, and fills a store that holds nothing but its seal. Any other value than the new one still fails it.

**Test.** `tests/control/test_etcd.py` and `test_etcd_watch.py`. On 3.5.16, beside two clusters on four cores, both forms of the
test then passed 25 runs of 25.

**Cost.** None.
