# A backlog that grew over many short series was taken for punctual

**Found by.** A model that tested the fixes of 3.1 and 3.12 on real processes, and had not written them.

**How it showed.** Series of five images at 100 Hz went over a link that carried 70 messages a second. A result was called 1.3 s
old when its images were 3.3 s late, and 103 frames counted under the next setting.

**Cause.** After a break of under 0.3 s a series was taken to be as late as the one before, and lateness under 15 ms for none.
Nothing looked at the pace again, so each series forgave the next.

**Fix.** A short break is forgiven only if the last 0.8 s kept their pace. Otherwise the doubt adds up from series to series.

If images keep their pace and only the breaks grow, as when `start` is slow to send, the arrivals are those of a punctual
detector that arms more slowly. Forgiving no break would not help, since the same test of the pace would then end the doubt.
But each image carries its `series_date`, to the millisecond in DECTRIS's recordings. The difference of two such dates needs no
agreement of clocks, so across a break of under 0.3 s it carries the bound on one series' start over to the next. Dates can
only make images later, and those that stand still or go back are ignored.

A stream without `series_date` has nothing that tells the two apart. That stays an expected failure.

**Test.** `test_a_backlog_that_grows_over_many_short_series_never_counts_under_the_next_setting` in `tests/adapters/test_dectris_lateness.py`.

**Cost.** Short series whose arrivals jitter by over 15 ms are stale until they keep their pace again. A detector that waits for a trigger
after its date may seem late by that wait, which is under 0.3 s. One more field in a sighting.
