# A short backlog that drained 15% faster than the frame rate passed for punctual

**Found by.** A model that tested the connectors on real processes, and had not written them.

**How it showed.** Ten images that were held up across a move lay in a steady epoch of the later setting.

**Cause.** The pace could change by 15 ms whatever the span. That is 2.5% over 0.8 s, but 22% over 90 ms. Over many short series it could change by more still.

**Fix.** It may change by 2.5% of the span, plus twice the scatter of the steps between arrivals, and by 15 ms at most, also over several series.

Without the scatter, punctual rows of 20 images went to transitions because of their jitter. So a gain that is smaller than the jitter still cannot be seen, as the manual says.

**Test.** `test_a_short_series_that_was_held_up_never_counts_under_the_next_setting` in `tests/adapters/test_dectris_lateness.py`.

**Cost.** Chains of short series on a jittery machine are in doubt, and stale, more often.
