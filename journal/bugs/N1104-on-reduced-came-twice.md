# N1104: `on_reduced` could come twice for a block

**State.** Fixed.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** By reading. A second node handed back a block whose first record a full lane had dropped.

**Cause.** The block was taken in again as if it were new.

**Fix.** Only its first record is news.

**Test.** `tests/edge/test_outbox.py`, `test_a_block_that_is_handed_back_again_after_it_was_dropped_is_no_news`.

**Cost.** None.

**Rank.** 3
