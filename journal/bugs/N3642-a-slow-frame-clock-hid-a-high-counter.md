# N3642: a slow or halted frame clock hid a counter that reads high

**State.** Fixed for a clock that drifts. For one that stands still in a pause, a second remains.

**Found by.** A model that tried to close what [N3101](N3101-pause-with-a-high-counter.md) had left. It was seen only on the agent's pure logic.

**How it showed.** The counter was 80 frames too high, at 200 Hz. With a `time_s` that was slow by 0.015%, a steady epoch reached 10 frames beyond the detector after ten minutes, and that grew. After one pause in which `time_s` stood still,
it reached all 80 beyond, for the rest of the series. A move would have put those frames under the old setting.

**Cause.** Saved frames are dated by their timestamps from the quickest save ever seen, and that date could only get earlier. Two ordinary quartz clocks part by a second in a shift.

**Fix.** Each step by timestamps is lengthened by 0.02%. And a date is dropped if the counter had not reached the frame by then, which was checked only between two series (`control/agent/counter/gains.py`).

**Test.** Two tests in `tests/control/test_high_counter.py`, seen failing with 10 and 80 frames, and one expected failure.

**Cost.** While saving stays slow, the watermark falls behind by 12 ms a minute, until the next quick save.

**What is left.** The counter belies a halted clock only once a frame is found that it had not counted before the pause. That takes its excess and up to 0.5 s more. Until then those frames look like a backlog from before the pause,
and a pause that is shorter than the excess is never belied. [N626](N626-counter-that-reads-high.md) has the rule that would close this, and its price.

**Rank.** 1
