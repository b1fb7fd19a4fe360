# N3137: commissioning a jet that dips stopped all verdicts

**State.** Fixed in part. Some large changes after such a commissioning are still not called within 8 s.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** After 41 moves with a dip of under a second, changes of 3.5 times ended as "Cannot tell".

**Cause.** The end of each dip was counted as a step of the jet, so a step was feared in every move. A dip without a clear step was learnt as wander.

**Fix.** Steps within a wait are not the jet's, and an upset within it is left out of what the stay teaches: see [the design](../upsets-teach-nothing.md).

**Test.** `tests/verdicts/test_changes_behind_dips.py::test_the_dips_of_a_commissioning_do_not_stop_later_verdicts`, and `test_an_upset_within_the_wait_is_neither_called_nor_learnt_as_the_jets_own`.
In the case `commission_stops_all_verdicts`, both changes were called within 2.7 s. Twice its set-up ran out of time while benchmarks shared its cores.

After the fixes of N3522 and N666, three runs of that case called 0, 1 and 2 of their two changes within 8 s. In virtual time, 17 of 18 were called. One seed of the test is an expected failure. Which fix is the cause was not traced.

**Cost.** One more pass of the filters, without shapes, for each weighing of a stay that has a wait.
