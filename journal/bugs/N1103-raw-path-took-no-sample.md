# N1103: a raw block from a function was not checked for a reused buffer

**State.** Fixed.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** By reading. A buffer that was overwritten between the reading and the sending was acknowledged as the first
block.

**Cause.** Only the lane's reducer took a sample of a function's result.

**Fix.** The raw path takes one on the reading thread, and compares it once the block is sealed.

**Test.** `tests/edge/test_saving.py`, `test_a_raw_block_whose_buffer_is_used_again_just_after_it_was_read_is_not_acknowledged`.

**Cost.** Two samples for each such block.

**Rank.** 2
