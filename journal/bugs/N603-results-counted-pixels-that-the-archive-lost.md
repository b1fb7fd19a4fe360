# N603: results counted pixels that the archive had lost

**State.** Fixed.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** After every archive disk was lost, final results counted trimmed pixels as saved twice.

**Cause.** The archive's finding fed only an alarm.

**Fix.** When every node answers, the archive tells the edge nodes what is lost, and the ledger hears it from them. It gives
`Fact.PIXELS_LOST` to each hit that has no other whole record, and takes it away if the pixels come back. `Mark.LOST` was not
used, since it takes frames out of verdicts though their rows and peaks are safe. `audit` counts a batch that is trimmed
everywhere as rows alone.

**Test.** `tests/ledger/test_lost_archive.py`.

**Cost.** After such a loss the ledger reads the rows of the edge logs once more.
