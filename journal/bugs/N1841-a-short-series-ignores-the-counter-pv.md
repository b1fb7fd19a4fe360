# N1841: `counter_pv` is not believed for a very short series

**State.** Beyond fixing, in what is left. Two models that did not write the code checked the argument: see [the limits](../limits.md#a-second-check).

**Found by.** A model that tested 0.5.0, as a lead. Another showed it on real processes.

**How it showed.** At 50 Hz with a lag of 0.25 s, series of 10, 20 and 30 images lost their last five. Those were neither captured nor missing, though the `series` warning gave both numbers. A series of 60 was right.

**Cause.** The PV does not say which series it counts. So low a value may be that of a next one, which the gateway has not heard of yet.

**Tried.** Believing any value that is not below the gateway's, once a punctual image has come. The test then passed. But 90 of 232 stories with a next series at once got that one's count, such as 928 for 58, against none before.

**Test.** `test_the_pv_shows_the_lost_last_images_of_a_series_of_under_two_lags` in `tests/control/test_counter_pv_series.py`, expected to fail.

**Cost.** None.

**Rank.** 3
