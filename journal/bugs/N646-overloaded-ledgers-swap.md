# N646: overloaded ledgers keep swapping the lease

**State.** Open.

**Found by.** A model that listed the known bugs of release 0.5.0.

**How it showed.** Where leading is what slows a ledger, the lease comes to rest, and then moves again every 30 s. Results are marked stale meanwhile.

**Cause.** `PATIENT_FOR_S` in `control/handover.py` ends, and an idle standby always looks fitter.

**Fix.** None was attempted in this round. Staying put was no better: see [quick takeovers](../quick-takeovers.md).

**Test.** `tests/ledger/test_handover.py`, `test_the_lease_stays_at_rest_while_leading_slows_either_ledger`, an expected failure.
