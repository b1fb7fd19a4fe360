# A series that is equally late throughout counts under the next setting

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** With every message 1.5 s on its way, 120 frames lay in an epoch of another setting.

**Cause.** Timestamps count from the start of the series.

**Fix.** None is possible from the stream. A series that is armed at 0 s and delayed by 1.5 s gives the same bytes at the same times as one that is armed at 1.5 s, except for `arm_date` and `series_date`. Those are optional, and by the detector's wall clock, which need not agree with ours (the case's detector sends neither). They could show a delay that *began* after an earlier, punctual series, but would take every step of that clock for a delay, for good. A delay that begins within a series, or that changes, is noticed (3.1).

**Test.** An expected failure in `tests/adapters/test_dectris_lateness.py`.

**Cost.** None.
