# N1070: a scale near one unmasked a counter's gaps

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the fix of N707, which had caused it, on real processes.

**How it showed.** With `adu_per_photon = 0.99`, the -1 and -2 of gaps and bad pixels were stored as counts.

**Cause.** The scale became a calibration, and with any calibration negative values are no flags.

**Fix.** That part of the fix of N707 is undone.

**Test.** `test_a_counters_gaps_stay_masked_under_a_scale_near_one` in `tests/science/test_value_limits.py`.

**Cost.** Such a scale is again not applied live.
