# N636: a series that nothing witnessed has no count

**State.** Beyond fixing.

**Rank.** L

**Found by.** A model. It is a known issue of 0.5.0.

**How it showed.** Where only `counter_pv` counts, a series with no saved frame and no seen change of the PV has no captured or missing frames. It states no fraction.

**Cause.** Nothing witnesses it.

**Why no fix is possible.** No frame and an unchanged PV is also what a series gives that was armed and never triggered.

**Test.** `test_short_series_of_one_length_are_counted_though_the_pv_never_changes` in `tests/control/test_counting_left_to_the_pv.py`, expected to fail.

**Cost.** None.
