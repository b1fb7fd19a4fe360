# N620: a lane sent again before its answer came

**State.** Open.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** A block was stored six times on a narrow network. That was not reproduced. On slow disks in virtual time, 2 to
12 blocks were stored again in each of 32 runs.

**Cause.** The lane sent again after 5 s whatever the node was doing, and after 0.2 s at a surge's start, when no node yet knew
that its disk was saturated.

**Fix.** A record is not sent again while its node is short of network or disk and goes on saving others. Nodes say when they are
`behind`, and while all are, a lane waits 1 s. A late raw block becomes a record (N617). No block was stored again in 16 seeds.

**What is left.** In one of two audits of `narrow-network` on etcd, results again showed two copies before the lane had its
acknowledgement: one hit in each of three epochs, up to 17 s early. The cause is not known, nor is it proved that those copies were
there. Dropping the answer to one second copy in virtual time did not reproduce it, so no test shows it.

**Test.** `tests/edge/test_outbox.py`, `test_a_record_is_not_sent_again_while_its_node_saves_others_over_a_full_network`, and
that of N617.

**Cost.** If a node stops while all are behind, its blocks go elsewhere after 1 s, where it was 0.2.
