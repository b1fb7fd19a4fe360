# N3344: merge grouped by a field of the frames in place of the knob of that name

**State.** Fixed.

**Found by.** A model that tested the operator's tools.

**How it showed.** `--by offset` wrote one file for three steps.

**Cause.** The row's field was looked up before the knob.

**Fix.** A value comes first, then a knob, then a field.

**Test.** `test_readings_within_their_tolerance_are_one_setting_whatever_the_knob_is_called`.

**Cost.** None.
