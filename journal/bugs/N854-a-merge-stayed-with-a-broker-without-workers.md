# N854: a merge stayed with a broker without workers

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** 0 of 824 frames were merged after 75 s, though another broker had workers.

**Cause.** The ledger did not know which brokers had any.

**Fix.** Brokers say so. A data set goes from one that has had none for 10 s to one that has some. With none anywhere, `quality` says so
after 15 s.

**Test.** `tests/ledger/test_merge_plans.py`, `test_a_merge_leaves_a_broker_without_workers_for_one_that_has_some`. The case fails on 0.5.0
and passes now, on real processes.

**Cost.** Such a move integrates everything again.
