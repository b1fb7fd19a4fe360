# N620: a lane sent again before its answer came

**State.** Fixed.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** A block was stored six times on a narrow network. That was not reproduced. On slow disks in virtual time, 2 to
12 blocks were stored again in each of 32 runs.

**Cause.** The lane sent again after 5 s whatever the node was doing, and after 0.2 s at a surge's start, when no node yet knew
that its disk was saturated.

**Fix.** A record is not sent again while its node is short of network or disk and goes on saving others. Nodes say when they are
`behind`, and while all are, a lane waits 1 s. A late raw block becomes a record (N617). No block was stored again in 16 seeds.

**A second cause.** In one audit of `narrow-network`, results showed two copies of three hits up to 17 s before their
acknowledgement. That record was not kept. A traced run then showed a lane closing a connection on which 491 kept blocks awaited
their answers: it needs fewer connections 10 s after its last raw block. Their second copies are made, and count truly. But the
lane never hears of them, and sends the blocks again, to the end of the queue. A surplus connection now gets no more blocks, and
is closed once all are answered. That explains the symptom, but is not proved to be that run's cause. The four shortage audits
since had no such breach. One before, whose nodes were compiling their kernels, had one of 2 to 4 s that was not traced.
`test_a_lane_that_needs_fewer_connections_closes_none_that_is_owed_an_answer` in `tests/edge/test_narrow_network.py` sends 87
blocks again without the fix.

**Test.** `tests/edge/test_outbox.py`, `test_a_record_is_not_sent_again_while_its_node_saves_others_over_a_full_network`, and
that of N617.

**Cost.** If a node stops while all are behind, its blocks go elsewhere after 1 s, where it was 0.2.
