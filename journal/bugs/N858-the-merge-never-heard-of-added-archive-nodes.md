# N858: the merge never heard of added archive nodes

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** 120 of 245 frames were merged, for good.

**Cause.** The ledger sent the members with its plans, and the broker did not read them.

**Fix.** It reads them.

**Test.** `tests/ledger/test_merge_plans.py`, `test_a_broker_learns_the_members_from_its_plans`. The case fails on 0.5.0 and passes now, on
real processes.

**Cost.** None.
