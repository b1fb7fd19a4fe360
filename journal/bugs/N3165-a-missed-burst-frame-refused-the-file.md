# N3165: one missed frame of a burst got the whole file refused

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** `replay` and `calibrate` asked for darks of storage cell 255.

**Cause.** European XFEL gives a missed frame that cell, and the highest of the modules' cells was taken.

**Fix.** That module is masked in the frame. If all missed it, or nothing says which pixels are the module's, the frame is left out. A note says so.

**Test.** `test_a_frame_that_a_module_missed_costs_only_that_modules_pixels`. The case `one_empty_burst_frame_refuses_the_whole_run` passes.

**Cost.** None.
