# N814: a ledger that started without the store gave no glimpse

**State.** Fixed.

**Found by.** A model that tested counting.

**How it showed.** Every glimpse was refused for 35 s, in which 7,008 frames were acknowledged.

**Cause.** The ledger followed no log until it had read the store.

**Fix.** While it waits, it follows the new batches for glimpses alone.

**Test.** `tests/ledger/test_glimpses.py`, `test_a_ledger_that_starts_while_the_store_is_away_gives_glimpses`.

**Cost.** Such a glimpse has no yield, and its hits are not screened, since no geometry is known.
