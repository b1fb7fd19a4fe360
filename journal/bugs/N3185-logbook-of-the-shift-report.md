# N3185: the shift report lacked notes and lasting conditions

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** It lacked the last ten notes after a store node had died, and every condition that had not ended.

**Cause.** It read the store node with the most bytes, and only past events.

**Fix.** It reads the node with the highest sequence number, then the newest result, and adds what the API processes had
noted as going on. Those entries have no details, since these are not stored.

**Test.** `tests/api/test_logbook.py`, the two tests that begin with `test_the_report`. The cases
`shift_report_takes_logbook_from_a_stale_store_node` and `shift_report_omits_conditions_that_have_not_ended` pass.

**Cost.** None.
