# 7.10: a detector's stale energy beat the user's, and could not be corrected

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** 6 of 86 crystals indexed, and `reindex` changed nothing. An energy of 0 was believed, or discarded the start message.
- **Cause:** The gateway wrote `incident_energy` into every row, and a row's energy outranked every geometry.
- **Fix:** The gateway leaves the energy to the geometry, and the header's is only compared. An impossible energy means the geometry's. A correction
  that changes the energy overrules each frame's own.
- **Test:** `ledger/photon_energy`, and `science/constants_and_masks::an_energy_that_a_monitor_missed_is_stored_as_unknown`.
- **Cost:** Behind a DECTRIS gateway a change of energy needs a steered geometry. A corrected energy drops the shot-to-shot values of those epochs.
