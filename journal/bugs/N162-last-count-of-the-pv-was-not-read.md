# N162: frames beyond the last reading of `counter_pv` were in no epoch

- **Found by** a model that tested the connectors on real processes, and had not written the code.
- **How it showed:** With all counting left to the PV and its IOC paused across an arming, an epoch was final with 150 of 300 saved frames. Without a fault,
  each series lost 2 to 7 frames if the next began at once.
- **Cause:** A series counted as complete when it had ended or the next was listed, whether or not the PV had shown its last count.
- **Fix:** If the counter has never counted, a series ends only with a believed reading from one lag after its end. Any other is listed with `may_grow`,
  so its run ends with a transition that takes the rest.
- **Test:** `tests/control/test_counting_left_to_the_pv.py`.
- **Cost:** That transition has no `fraction`.

A model that reviewed this fix showed that a 0 which was first read after the PV's reset passed for the last count: 149 of 300 frames were counted after a
change of agent. A 0 is now never a last count, so an empty series ends in a transition. The test is `test_a_pv_that_was_reset_before_it_was_read_does_not_make_a_series_empty`.
