# A backlog was reduced with the next epoch's threshold

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** `min_peaks` rose while lanes were behind, and 175 of the old epoch's 560 acknowledged hits were
stored as blanks.

**Cause.** Lanes and nodes had one reducer, for whatever they got to next.

**Fix.** The agent names the frame from which a change applies. Lanes and nodes keep the two reducers before the present
one (`edge/succession.py`), and choose by frame number. A block that needs two goes raw, and the node splits it. For
edited files nobody names a frame, so a lane keeps the old reducer for all that it has been offered.

**Test.** `tests/edge/test_settings_of_capture.py`. Other tests numbered their frames from 0 whatever the counter said,
and now use numbers beyond every change.

**Cost.** Up to three reducers in each lane and node. `SetupNews` has new fields.

**What failed, and what is left.** A frame that waits through three changes, or through a restart of both its lane and
its node, still gets a later reducer. Its row says so, and it stays out of verdicts.
