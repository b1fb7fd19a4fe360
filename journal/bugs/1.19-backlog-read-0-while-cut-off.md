# `backlog_batches` read 0 while the archive was cut off

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** It was 0, with no alarm, while the archive lacked 1,000 hits.

**Cause.** It counted only the edge nodes that answered.

**Fix.** While any is silent, the gauge is absent in place of 0, and an alarm names the node.

**Test.** `tests/archive/test_trust.py`.

**Cost.** None.
