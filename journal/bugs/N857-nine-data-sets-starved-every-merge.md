# N857: nine data sets starved every merge

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** Polled in turn, none of nine had figures after 31 s.

**Cause.** Each question dropped the data set that was to be asked next, with its figures.

**Fix.** The ledger keeps the figures of 256. A ninth waits, says so, and displaces one only when that has had its answers.

**Test.** `tests/ledger/test_merge_plans.py`, `test_more_data_sets_than_are_merged_at_once_take_turns`. The case fails on 0.5.0 and passes
now, on real processes.

**Cost.** A displaced data set that gains frames is integrated again.
