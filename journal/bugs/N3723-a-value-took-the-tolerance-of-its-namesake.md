# N3723: a value that was named like a knob took that knob's tolerance

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested earlier fixes gave the lead, and another repeated it in a test.

**How it showed.** With a knob and a value both called `delay_ps`, shots up to the knob's tolerance below a bin's edge went into that bin, in maps and in `merge`.

**Cause.** The tolerance was looked up by name.

**Fix.** A shot's own value has no tolerance but the rounding to float32. Maps go only by such values, so they take none.

**Test.** `test_a_value_that_is_named_like_a_knob_is_binned_without_that_knobs_tolerance` in `tests/shots/test_time_series_system.py`.

**Cost.** `--dark NAME=NUMBER` no longer takes in such a value's scatter.
