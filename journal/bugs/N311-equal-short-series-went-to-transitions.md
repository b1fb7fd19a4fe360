# N311: short series of one length went to transitions

- **Found by** a model that reviewed the fix of N261 on real processes, and had not written it. That fix caused it.
- **How it showed:** `counter_pv` showed 20 for every series. Only 140 of 360 frames were in steady epochs.
- **Cause:** The PV was believed a lag after the agent had heard of a saved frame, which was after the next arming.
- **Fix:** A saved frame shows that the series began before it ended, so the lag counts from its end. The agent also asks more often.
- **Test:** `test_short_series_of_one_length_are_counted_though_the_pv_never_changes` in `tests/control/test_counting_left_to_the_pv.py`.
- **Cost:** More questions to the edge nodes, only for a counter that leaves all counting to the PV.
