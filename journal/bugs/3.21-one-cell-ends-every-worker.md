# One cell that a plug-in refused ended every worker

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** Each was handed a hit of that sample as the oldest backfill, and ended.

**Cause.** Any failure to load a cell was the machine's fault.

**Fix.** Only a cell that has loaded before is. Another makes its hits wait, as a missing indexer does.

**Test.** `tests/refine/test_undoable_work.py`.

**Cost.** None.
