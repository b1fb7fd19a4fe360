# N3208: the No outlasted the loss by 30 s

**State.** Fixed.

**Found by.** A model that used the page of 0.7.0 in a browser.

**How it showed.** "No, only some are saved" stayed red after an outage, though all were.

**Cause.** A lane repeats its alarm for 30 s after it last gave up pixels.

**Fix.** The alarm is critical only while it changes. Once it has stood for 3 s, it is information.

**Test.** `tests/api/test_first_screen_outages.py`, `test_the_no_ends_with_the_loss_although_a_lane_still_tells_of_it`,
in a browser.

**Cost.** None.
