# N3040: a time series' scales are up to 7% off beyond a change of 40%

**State.** Open.

**Found by.** A model that wrote the time series' test.

**How it showed.** The test's limit of 5% was raised to 8% for those delays.

**Cause.** A change of the few strongest reflections cannot be told from one of scale, by the present weights.

**Tried.** Scaling each delay to the dark afterwards, on all reflections alike. The table has the worst of the test's 16 delays.

| The scale comes from | Worst error |
|---|---|
| Each crystal's fit, as today | 6.8% |
| The mean of the intensities, normalised by shell | 8.3% |
| The mean of the amplitudes | 8.8% |
| The mean of the simulator's true intensities of the same 1,400 reflections | 4.8% |
| The same, of the amplitudes | 4.1% |

So a change of the structure factors moves their mean by nearly the whole limit, and nothing in the frames tells that from a scale. The test's own measure adds about 3%, since it is a median of only 190 to 400 noisy ratios.
With 60 crystals a delay, 5% seems out of reach. The limit stays as an expected failure.

**Test.** `test_every_scale_is_within_five_percent` in `tests/shots/test_time_series_system.py`.

**Cost.** None.
