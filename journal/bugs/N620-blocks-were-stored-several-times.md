# N620: a lane sends again before its answer comes

**State.** Open.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** A block was stored six times on a narrow network.

**Cause.** The lane sends again after 5 s, whatever the node is doing.

**Fix.** In part. A record is not sent again while its node is short of network or disk and goes on saving others. Raw blocks
still are, since their window is short: 4 of 188 on slow disks in virtual time. The six copies were not reproduced.

**Test.** `tests/edge/test_outbox.py`, `test_a_record_is_not_sent_again_while_its_node_saves_others_over_a_full_network`.
`tests/edge/test_slow_disks.py`, `test_no_block_is_stored_again_while_the_disks_are_only_slow` is expected to fail.

**Cost.** A few records may wait longer on a slow node.
