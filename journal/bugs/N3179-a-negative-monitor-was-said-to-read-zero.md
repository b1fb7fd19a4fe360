# N3179: a negative monitor was said to read zero

**State.** The words are fixed. A negative monitor still gives no hit rate.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** Beside a hundred indexed hits, the user read "the monitor reads zero", and that the frames were empty.

**Cause.** The words took `monitor <= 0` for zero.

**Fix.** The live view and the condition name the negative monitor, and say to turn its sign. Such frames still count as without beam, so there is no hit rate until then. A monitor whose baseline is subtracted reads below zero without beam, and counting those frames would dilute the rates.

**Weighed, and not built.** A negative monitor could count as beam where the image is not dark. But in vacuum only the hits are bright, so the hit rate would read 100%: a wrong answer in place of none.
It would also change the marks of stored frames, so that ledgers of two releases would count one epoch differently. A safe fix needs the monitor's sign in each epoch, which is a new setting.

**Test.** `test_bright_frames_with_a_negative_monitor_count_towards_the_hit_rate` is an expected failure. Also `test_a_negative_monitor_is_not_said_to_read_zero`, and the case `negative_monitor_is_said_to_read_zero`.

**Cost.** None.
