# N3204: the preview of thresholds favoured near misses

**State.** Fixed.

**Found by.** A model that used the page in a real browser.

**How it showed.** It said that 32% of the blanks would be hits. The truth was 7.6%.

**Cause.** It tried the newest frame with pixels, and a blank mostly has pixels because it is a near miss.

**Fix.** Only the blanks of the even sample are tried, so no weights are needed.

**Test.** `test_a_near_miss_is_not_tried_as_one_of_the_blanks`, and `tests/api/test_live_view_system.py` in a browser.

**Cost.** The table fills at about one blank a second.
