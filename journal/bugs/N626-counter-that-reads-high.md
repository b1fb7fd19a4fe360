# N626: a counter that reads too high mislabels frames (open)

**Found by.** A model that tested counting.

**How it showed.** A counter gained 8% for 12 s, and a knob was moved. 195 later frames counted under the earlier setting.

**Cause.** Elapsed time vouches for frames (`control/agent/counter/leaps.py`), at a rate that is measured from the same counter.

**Attempt, not landed.** The agent asked each edge node for its newest frame every 0.1 s. A steady epoch then trailed the counter by the
counter's lead over that frame, until the series ended. The tester's case passed once on real processes, as did the test below and five test files of
the counter. It was held back because it moves the watermark of sound counters too, and the drills and seeds were not run with it. By its design it still
believes a step between two questions, and any gain while no frame is saved.

**Test.** `tests/control/test_counter_glitches.py`, `test_a_counter_that_gains_slowly_puts_no_frame_under_an_earlier_setting`, an expected failure.
