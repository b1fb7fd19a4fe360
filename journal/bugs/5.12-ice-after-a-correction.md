# Ice stayed in an earlier epoch's rates after a correction

**Found by.** A model that had not written the code, in the tests of 0.3.0.

**How it showed.** After a corrected centre, the earlier epoch had a final hit rate of 30% and an indexing rate of 50%,
with narrow limits and no warning. The truth was 15% and 100%.

**Cause.** Hits are screened once, with the geometry that the epoch opened with.

**Fix.** For such an epoch any hit that did not index may be ice. The hit rate's limits reach down to the yield and the
indexing rate's up to 100%, for tags too, and a warning says why. The values still count the ice: screening again would
lower published counts, which never fall.

**Test.** `tests/ledger/test_screening_across_a_correction.py`.

**Cost.** Every correction of the geometry, however small, widens those two intervals of earlier epochs.
