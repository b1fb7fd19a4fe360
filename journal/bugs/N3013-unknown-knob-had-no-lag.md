# N3013: a knob whose name was not on a list had the lag 0

**State.** Fixed.

**Found by.** A model that read the code and the records of release 0.7.0.

**How it showed.** A knob such as `ph` or `temperature` without `lag_s` counted frames of the old sample under the new setting.

**Cause.** Only eight words in a name made `lag_s` necessary.

**Fix.** The list is turned round. Only a knob of the detector, a position, a laser's delay, and the energy or strength of the light may leave it out.

**Test.** `test_only_knobs_that_are_known_to_act_at_once_need_no_lag`, in virtual time only.

**Cost.** Other knobs need `lag_s = 0` before they can be steered. Old data still opens.
