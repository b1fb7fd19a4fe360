# N160: a series that waited for its run took the last count of `counter_pv`

- **Found by** a model that tested the connectors on real processes, and had not written the code.
- **How it showed:** With an edge node paused for 1.5 s, a series had 903 captured and 203 taken, and 695 frames after the next move lay in the old steady epoch.
- **Cause:** The fix of N121 took a series without frames for one whose counter leaves all counting to the PV, and believed the PV as it stood.
- **Fix:** Once a later series is listed, the count of the one before stands still. So the PV is believed from when it shows 0 or changes, which holds for
  both kinds of counter. A standing value is believed only of a series that has ended, and only if its counter has never counted.
- **Test:** `tests/control/test_counting_left_to_the_pv.py`.
- **Cost:** A PV that stood still from its first reading on could not show whose count it had. N261 has the fix for that.
