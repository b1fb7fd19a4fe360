# N825: a series got the PV's count of the one before

**State.** Fixed.

**Found by.** A model that tested 0.5.0.

**How it showed.** 200 images had 600 captured.

**Cause.** The PV was believed one lag after the arming, though it is reset by the trigger.

**Fix.** A count that is too high for a new series is not believed until one lag after the stream's first image.

**Test.** `tests/control/test_counter_pv_series.py`.

**Cost.** None.
