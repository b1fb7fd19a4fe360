# N1886: `enough` repeated a failure that had been mended

**State.** Fixed.

**Found by.** A model that had not written the code, and tested on real processes.

**How it showed.** 15 s after a wrong space group was corrected, `enough` still said that it did not fit.

**Cause.** A new cell file did not clear the last reason.

**Fix.** A failure is kept with its cell file, and goes with it.

**Test.** `ledger/completeness::a_failure_does_not_outlast_its_cell_file` fails without the fix.
The finder's case passes.

**Cost.** None.

**Rank.** 3
