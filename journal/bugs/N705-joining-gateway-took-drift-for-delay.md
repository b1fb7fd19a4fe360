# N705: a gateway that joined a long series took drift for delay

**State.** Fixed.

**Rank.** 3

**Found by.** A model. It is a known issue of 0.5.0.

**How it showed.** After a restart or takeover, the delay was wrong by the timestamps' drift so far: 0.07 s an hour at 20 ppm.

**Cause.** Drift was followed only from first sight.

**Fix.** The note of each series, which is on disk and at the standby, has its drift to within 0.02 s. A gateway that joins adds it to the date. Drift while no gateway watched cannot be known.

**Test.** `test_a_gateway_that_joins_a_long_series_takes_no_drift_for_a_delay` in `tests/adapters/test_dectris_clock.py`. No real process or detector was run, so the meaning of `series_date` under external triggers is still taken from public sources.

**Cost.** One more write of that note for each 0.02 s of drift.
