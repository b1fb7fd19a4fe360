# N3174: merge compared readbacks exactly

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** A stay that read 0.002 ps became a time point of its own beside the dark at 0. Data sets at 1.002 and 1 µJ were refused.

**Cause.** `time_series.py` used `==`, and an export did not hold the tolerances.

**Fix.** `same_reading` in `config/instrument.py` is the one rule, for data sets, darks, bins, maps and the best setting. It allows the knob's tolerance and float32's rounding. `data_set.json` has the tolerances, and a data set's knobs stand for all its epochs. An export of 0.7.0 gets the default tolerance until it is exported again.

**Test.** `test_readings_within_their_tolerance_are_one_setting_whatever_the_knob_is_called`. The cases `merge_calls_dark_crystals_a_time_point` and `merge_refuses_a_knob_that_is_within_its_tolerance` pass, each with two files.

**Cost.** A ledger divides its epochs into data sets anew, once.
