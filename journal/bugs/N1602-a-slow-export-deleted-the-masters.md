# N1602: a slow plain export deleted NXmx masters

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested the fix of N1001, as a lead.

**How it shows.** A plain export that began before one with `--format nxmx`, and ended after it, removed the masters and `dials.sh`.

**Cause.** It read at its start whether the folder has masters.

**Fix.** It reads that in its turn to write the data sets, and keeps the flags of a file that it writes again.

**Test.** `test_a_slow_export_writes_the_data_sets_by_the_map_of_its_end` in `tests/adapters/test_export_data_sets.py`. It was not shown on real processes.

**Cost and limits.** None known.
