# N1101: hits that a new ledger had not read were said to have lost their pixels

**State.** Fixed.

**Found by.** A model that tested the core and had not written the code.

**How it showed.** While ledgers swapped their lease, young hits had pixels `lost`, and later `two`.

**Cause.** A result never counts fewer hits than were published, and those beyond the ledger's own count were always called lost.

**Fix.** They are pending until the epoch is final.

**Test.** `tests/ledger/test_rows_ahead.py`, `test_hits_that_only_another_ledger_has_read_have_not_lost_their_pixels`. The
tester's storm was not run again.

**Cost.** None.

**Rank.** 2
