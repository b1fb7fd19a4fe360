# N1047: an API process showed results that awaited their head

**State.** Fixed.

**Found by.** A model that tested the core after this round's first fixes.

**How it showed.** A viewer who went from one API process to another saw coverage fall from 1,852 frames to 313, and two `open` epochs.

**Cause.** A ledger writes what the store lacks before a new head. A watch that began again got those results together with the old head, and showed
them.

**Fix.** An update with a result that is newer than its head waits for the next head.

**Test.** `tests/api/test_feed.py`, `test_results_that_await_their_head_are_not_shown_by_a_process_whose_watch_begins_again`, seen failing without the
fix.

**Cost.** An API process decodes each stored result once more.
