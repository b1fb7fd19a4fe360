# One stray frame rewrote a final epoch

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** Its fraction fell from 1.0 to 0.0009.

**Cause.** Any last transition of a run was stretched, also one whose end the counter had seen and which therefore had a fraction.

**Fix.** Only an `open_ended` epoch is stretched. Other such frames are strays, with the alarm `identity`.

**Test.** `tests/ledger/test_missing.py`.

**Cost.** None.
