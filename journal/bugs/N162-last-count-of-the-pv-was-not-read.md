# N162: frames beyond the last reading of `counter_pv` were in no epoch

- **Found by** a model that tested the connectors on real processes, and had not written the code.
- **How it showed:** With all counting left to the PV and its IOC paused across an arming, an epoch was final with 150 of 300 saved frames. Without a fault,
  each series lost 2 to 7 frames if the next began at once.
- **Cause:** A series counted as complete when it had ended or the next was listed, whether or not the PV had shown its last count.
- **Fix:** If the counter has never counted, a series ends only with a believed reading from one lag after its end. Any other is listed with `may_grow`,
  so its run ends with a transition that takes the rest.
- **Test:** `tests/control/test_counting_left_to_the_pv.py`.
- **Cost:** That transition has no `fraction`.
