# N3130: a twofold gain behind a dip was called "No change"

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** A move lowered the hits for 2.9 s and then left them doubled. The verdict was "No change", x1.00 (0.94 to 1.05).

**Cause.** Two stories fitted: a fall and a step of the jet, or a gain behind an upset. The limits were searched outwards from their mean, and stopped in the valley between them.

**Fix.** The search goes on from every mode that the evidence does not rule out. The value is still the mean, and lies within the limits.

**Test.** `tests/verdicts/test_changes_behind_dips.py::test_limits_hold_both_modes_of_an_error`, and the tests of limits on real changes beside it. `benchmarks.verdicts` now counts the changes whose limits ever missed the truth.
In the case `change_behind_a_dip_is_called_no_change`, 0 of 4 were called the same, and all limits held twofold.

**Cost.** Limits are wider wherever a second story is possible.
