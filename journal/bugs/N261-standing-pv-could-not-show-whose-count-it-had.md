# N261: a standing `counter_pv` could not show whose count it had

- **Found by** the model that fixed N160. Both halves were then shown on real processes.
- **How it showed:** A counter left all counting to the PV. A series of 50 frames that stopped while no agent ran, and did not say `ended`, had none captured. An empty
  series that ended without a reset of the PV had the 206 of the one before.
- **Cause:** The readings of the two are the same, and `ended` was used to choose between them.
- **Fix:** The edge nodes are a second witness. A standing PV is believed once a frame of the run is known to be saved, and a lag has passed since then or since the series ended. It is also believed at once when it falls
  below the count of the series before, or leaves that series' last count.
- **Test:** `tests/control/test_counting_left_to_the_pv.py`. Three tests gave the same readings and asked for different counts, so those that expect frames have a saved frame or a changing PV.
- **Cost:** Until such a series has begun, the agent asks each edge node 50 times a second. If none of its frames is ever saved and the PV was never seen to change, its run ends in a
  transition without a `fraction`, and its frames are not listed as missing. It looks like an empty series that did not reset the PV, and is an expected failure.
