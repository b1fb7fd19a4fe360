# N3040: a time series' scales are up to 7% off beyond a change of 40%

**State.** Open.

**Found by.** A model that wrote the time series' test.

**How it showed.** The test's limit of 5% was raised to 8% for those delays.

**Cause.** A change of the few strongest reflections cannot be told from one of scale, by the present weights.

**Fix.** None was tried. The limit of 5% is back, as an expected failure.

**Test.** `test_every_scale_is_within_five_percent` in `tests/shots/test_time_series_system.py`.

**Cost.** None.
