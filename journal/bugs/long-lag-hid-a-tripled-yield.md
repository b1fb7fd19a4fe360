# A tripled yield was never called after a lag of 60 s

- **Cause:** Not mainly drift, as was supposed. After 60 s of watching, a step of the jet within a gap of 60 s still had a chance of 3.3%. The likelihood ratio cannot rule out so wide a tail at any size.
- **Fix:** The gap's error is drawn once, so a plain bound on it is valid however often one looks. A change beyond that bound, and beyond a twofold step, is called.
  With risks of 1, 1.5, 2 and 3%, 67, 87, 90 and 92 of 100 triplings were called within 30 s, at 400 Hz. 1.5% was taken.
- **Not taken:** A bound without the twofold floor. It would ignore steps altogether in any gap in which their chance is under the risk.
- **Cost:** On a jet that steps once in 120 s, 3.5% of 200 such moves without effect were called, in shifts of four. That is the nearest to the 5%.
- **"Waiting will not help"** looked only at the later level's own error, though a steady jet also narrows the gap's. It is now said only if the change would stay undecided with both at their best.
- **Tests:** `verdicts/drift::a_threefold_change_is_called_after_a_lag_of_a_minute_on_a_steady_jet`, and the one after it.
