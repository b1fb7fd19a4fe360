# N3642: a slow or halted frame clock hid a counter that reads high

**State.** Fixed.

**Found by.** A model that tried to close what [N3101](N3101-pause-with-a-high-counter.md) had left. It was seen only on the agent's pure logic.

**How it showed.** The counter was 80 frames too high, at 200 Hz. With a `time_s` that was slow by 0.015%, a steady epoch reached 10 frames beyond the detector after ten minutes, and that grew. After one pause in which `time_s` stood still,
it reached all 80 beyond, for the rest of the series. A move would have put those frames under the old setting.

**Cause.** Saved frames are dated by their timestamps from the quickest save ever seen, and that date could only get earlier. Two ordinary quartz clocks part by a second in a shift.

**Fix.** Timestamps no longer date anything that the watermark rests on: see [N626](N626-counter-that-reads-high.md), which also has the cost.

**Attempt that failed.** Each step by timestamps was lengthened by 0.02%, and a date was dropped if the counter had not reached the frame by then. That left about a second after a pause, and every pause that was shorter than the counter's excess.

**Test.** `test_timestamps_that_stood_still_in_a_pause_never_mislead`, which was an expected failure, and `test_a_detectors_clock_may_run_at_any_speed`, in `tests/control/test_high_counter.py`.

**Rank.** 1
