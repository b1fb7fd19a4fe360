# N692: a large MTZ file was refused

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** Read in the code: the limit was 15 MiB.

**Cause.** The file travelled in a message's body.

**Fix.** A larger one is the payload. Smaller ones stay in the body, where 0.5.0 looks for them during an upgrade.

**Test.** `tests/ledger/test_merge_plans.py`, `test_a_large_mtz_file_gets_through`. Not run on real processes.

**Cost.** None.
