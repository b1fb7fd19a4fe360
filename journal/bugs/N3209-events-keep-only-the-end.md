# N3209: a past event kept only its last details

**State.** Fixed.

**Found by.** A model that used the page of 0.7.0 in a browser.

**How it showed.** The death of all nodes left only "edge1 died". A pause of edge0 named only the healthy edge1.

**Cause.** Each look replaced the details. What a process saw just after its own start was dropped as the cluster's
start.

**Fix.** An event keeps the first twelve different sentences, and the page shows who did not answer. A start after a
death is kept, and missing frames always give an outage.

**Test.** `tests/api/test_first_screen_outages.py`, its last two tests, in a browser.

**Cost.** None.
