# N876: the NXmx master lacked required fields

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** It had no `start_time`, `end_time_estimated` or `offset`.

**Cause.** Only what DIALS reads was written.

**Fix.** They are written. An epoch that was stored without clock times still has none.

**Test.** `tests/adapters/test_export_data_sets.py`, `test_a_master_has_the_times_and_offsets_that_nxmx_requires`. The case passes.

**Cost.** None.
