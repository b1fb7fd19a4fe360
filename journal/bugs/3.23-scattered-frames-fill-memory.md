# Frames scattered over a leap filled the ledger's memory

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** 4,000 of them took it from 220 MB to 2 GB.

**Cause.** Each opened a page of its own, all in one fold.

**Fix.** In a leap's epoch, rows wait while 48 MB are unsaved.

**Test.** `tests/ledger/test_disputed_frames.py`.

**Cost.** Such frames are counted at about a hundred a checkpoint.
