# N2501: any node on its machine could stop a lane's reducer

**State.** Fixed.

**Rank.** 3

**Found by.** A model that read the lane, after the audit's `narrow-network` plan showed blocks waiting 1.5 to 2.3 s to be reduced.

**How it showed.** Rows waited behind pixels while the network was full.

**Cause.** By reading: a waiting record stopped the reducer if any node on the machine lacked processor time, even an idle spare.

**Fix.** Only the node that takes the records counts, and half of the lane's cores always go on. The audit's plan was not run again for this record.

**Test.** `tests/edge/test_outbox.py::test_only_the_node_that_takes_the_records_holds_the_reducer_back_and_only_half_of_it`.
