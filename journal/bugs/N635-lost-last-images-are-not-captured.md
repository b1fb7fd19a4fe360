# N635: the lost last images of a DECTRIS series are not captured

**State.** Beyond fixing.

**Rank.** L

**Found by.** A model. It is a known issue of 0.5.0.

**How it showed.** Coverage is overstated, with a `series` warning.

**Cause.** Stream V2's `end` has no count.

**Why no fix is possible.** A series that is disarmed after n images, and one that loses all after n, give the same messages. Counting the announced number would call images missing that were never taken, in every series that is ended early, and `captured` may not fall. Only another witness tells, which `counter_pv` is.

**Test.** `test_the_last_images_of_a_series_are_captured_though_they_never_arrive` in `tests/adapters/test_dectris_series.py`, expected to fail.

**Cost.** None.
