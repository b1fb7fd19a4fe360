# N649: durations and clock times can be off

**State.** Open.

**Found by.** A model that listed the known bugs of release 0.5.0.

**How it showed.** A new frame rate takes up to 35 s to learn, none under 0.5 Hz is measured, and pauses near 2 s may or may not count.

**Cause.** Times are inferred from the counter's rises, and not from the rows' `time_s`.

**Fix.** None was attempted.

**Test.** `tests/control/test_frame_rate.py`, `test_a_rate_below_half_a_frame_a_second_is_measured`, an expected failure.
