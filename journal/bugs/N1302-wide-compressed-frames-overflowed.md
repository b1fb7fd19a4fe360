# N1302: large compressed frames of 64 bits raised `OverflowError`

**State.** Fixed.

**Rank.** 2

**Found by.** A model, as a lead from reading.

**How it showed.** No room for their bit planes could be made.

**Cause.** Their flag value does not fit the store.

**Fix.** The value is capped, since such frames are expanded and never read as planes.

**Test.** `tests/edge/test_wide_counts.py`.

**Cost.** None.
