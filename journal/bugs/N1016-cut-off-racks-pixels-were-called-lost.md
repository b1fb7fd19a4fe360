# N1016: pixels that a cut-off rack had saved were called lost

**State.** Fixed.

**Found by.** A model that tested the core and had not written the code.

**How it showed.** After 61 s a result called the pixels of 986 acknowledged hits lost.

**Cause.** Pixels expired however many nodes were silent.

**Fix.** As for missing frames: nothing expires while two nodes are silent.

**Test.** `tests/ledger/test_rows_ahead.py`, `test_no_pixels_are_called_lost_while_two_nodes_that_may_have_saved_them_are_silent`.

**Cost.** An epoch with pending pixels is not final until all nodes but one answer or are retired.
