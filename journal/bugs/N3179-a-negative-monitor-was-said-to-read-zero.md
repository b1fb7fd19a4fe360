# N3179: a negative monitor was said to read zero

**State.** The words are fixed. A negative monitor still gives no hit rate.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** Beside a hundred indexed hits, the user read "the monitor reads zero", and that the frames were empty.

**Cause.** The words took `monitor <= 0` for zero.

**Fix.** The live view and the condition name the negative monitor, and say to turn its sign. Such frames still count as without beam, so there is no hit rate until then. A monitor whose baseline is subtracted reads below zero without beam, and counting those frames would dilute the rates.

**Test.** `test_a_negative_monitor_is_not_said_to_read_zero`, and the case `negative_monitor_is_said_to_read_zero`.

**Cost.** None.
