# 7.11: one module's pedestal drifted unnoticed

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** With one module of four 0.45 photon off, rounding raised the scatter of its weak spots 1.85 times, and nothing warned.
- **Cause:** Drift was measured for the whole frame only, where the other modules outvoted it.
- **Fix:** `peaks/drift.py` also takes each panel's phase, from the background's sample. If one is over 0.15 photon from the frame's, the row gets the flag
  `MODULE_DRIFT`, which raises the warning, and each panel's fraction is taken off before rounding.
- **Test:** `science/screens::a_module_s_own_drift_is_reported_and_taken_off_its_stored_pixels`.
- **Cost:** 384 samples a panel in each calibrated frame, and the exact constants for a flagged hit. One new bit in a row's flags. A panel's whole photons
  are not measured: on the solvent ring it has too few empty pixels to show them, and they add nothing to a spot.
