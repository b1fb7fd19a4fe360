# N3166: `replay` refused values that lie beside each frame

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** `--value delay_ps=/%/delay` was refused, and so was a scalar in a file of one frame.

**Cause.** Only one dataset with a row for each frame was read.

**Fix.** Values follow `%` by the function that headers use, and a scalar serves a single frame.

**Test.** `test_a_scalar_beside_each_frame_is_its_value`. The case `replay_refuses_values_that_lie_beside_each_frame` passes.

**Cost.** None.

**The second half.** What a source printed reached its log only at its end, since Python buffered it. `up` now starts its processes
unbuffered (`deploy/supervisor::what_a_process_prints_is_in_its_log_while_it_runs`). The case `what_the_source_prints_is_not_in_the_log` passes.
