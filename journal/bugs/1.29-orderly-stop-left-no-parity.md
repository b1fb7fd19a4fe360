# An orderly stop left the last seconds without parity

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** One flipped bit then cost a batch.

**Cause.** The open segment's parity was written only every 5 s.

**Fix.** It is written at a stop too.

**Test.** `tests/storage/test_two_copies.py`.

**Cost.** None.
