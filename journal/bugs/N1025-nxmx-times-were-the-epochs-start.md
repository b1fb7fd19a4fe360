# N1025: NXmx times were the epoch's start

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** Both times of a master were the epoch's start.

**Cause.** The fix of N876 overlooked that an epoch at the declared rate has no `rate_hz`. Its test gave one.

**Fix.** The export fills in the declared rate.

**Test.** `tests/adapters/test_export_data_sets.py`, `test_a_master_has_the_times_and_offsets_that_nxmx_requires`.

**Cost.** None.

**Rank.** 3
