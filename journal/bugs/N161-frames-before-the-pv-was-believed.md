# N161: frames from before `counter_pv` was believed counted under a later setting

- **Found by** a model that tested the connectors on real processes, and had not written the code.
- **How it showed:** A counter that leaves all counting to the PV was away for 5 s across an arming and a move. 297 frames taken at 0 lay in the steady epoch at 50.
- **Cause:** Until the PV was believed, readings said that the series had no frames, and that they were punctual.
- **Fix:** Those readings are marked as behind, and the first count as late, by the time since the reading before the series was listed.
- **Test:** `tests/control/test_counting_left_to_the_pv.py`.
- **Cost:** With such a counter, an agent that starts or takes over during a series opens a short transition.
