# N804: pixels on a silent node were called lost

**State.** Fixed.

**Found by.** A model that tested saving and had not written the code.

**How it showed.** After a pause of 4 s a final result called the pixels of 710 of 1,201 hits lost. All were on that node's disk.

**Cause.** The ledger took a silent node for an empty one, and never took an expiry back.

**Fix.** What a silent node last held alone stays pending until it answers or is retired. Single copies that turn up in expired
slices are awaited again, which covers a ledger that started during the silence.

**Test.** `tests/ledger/test_rows_ahead.py`, `test_pixels_on_a_node_that_is_silent_for_a_while_are_not_lost`.

**Cost.** An epoch whose first copies lie on a dead node is final only once that node is back or retired.

**A new ledger.** The first fix left a ledger that started during the silence calling them lost after 61 s: 118 of 180 in
`test_a_ledger_that_starts_while_their_node_is_silent_calls_no_pixels_lost`. Now nothing more expires until every node has answered this
ledger once, or is retired. The cost is the same wait, also for a dead node that held nothing. This part was run only in virtual time.
