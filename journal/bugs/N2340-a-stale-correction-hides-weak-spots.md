# N2340: the correction of a step that has jumped back hides weak spots

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested the cure of [N1320](N1320-drift-within-a-module.md).

**How it showed.** For about 4 s after a tracked step had gone, 73 to 152 weak spots were found, against 203 without the tracker. The tester also saw false hits, which the frames here did not give.

**Cause.** A correction stayed in force until the slow watch had seen that it was wrong.

**Fix.** Each frame votes on the correction, by pairs of its pixels. A frame that contradicts it is searched without it. [The journal](../pedestal-tracking.md#what-the-tracker-broke) has the numbers.

**Test.** `test_a_step_that_jumps_back_costs_not_one_peak` in `tests/science/test_pedestal_tracker.py`.

**What is left.** If only one of two steps goes back, the other is uncorrected until the next measurement, as it would be without the tracker.
