# N1883: One epoch was merged into two data sets

**State.** Fixed.

**Found by.** A model that had not written the code, and tested on real processes.

**How it showed.** A knob with a tolerance of 0.1 went to 0, 0.16 and 0.08. `quality` and `enough` counted the last epoch with both others.

**Cause.** The quick way to find a data set did not see that an earlier one had taken some of its epochs.

**Fix.** It is used only if no earlier epoch lies within two tolerances.

**Test.** Two new sets of steps in `ledger/completeness::steps_within_the_tolerance_give_the_same_data_sets_as_in_an_export` fail without
the fix.
The finder's case passes.

**Cost.** Scans with steps of one to two tolerances take the slow way too. That was not measured.

**Rank.** 3
