# N855: Not enough blamed the aim for the symmetry

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** Without a space group, complete shells with a CC1/2 of 0.98 did "not meet the aim yet", for ever.

**Cause.** One flag stood for both the aim and the symmetry.

**Fix.** `meets_aim` is kept apart, and the headline gives the advice on the space group.

**Test.** `tests/refine/test_merged_truth.py`, `test_a_doubt_about_the_symmetry_is_not_blamed_on_the_aim`. The case fails on 0.5.0 and
passes now, on real processes.

**Cost.** None.

**Rejected.** Calling the assumed class enough. Twinned crystals look the same, and only a person knows which it is.
