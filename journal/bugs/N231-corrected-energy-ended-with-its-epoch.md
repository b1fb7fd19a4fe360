# A corrected photon energy held only for earlier epochs (N231, N238)

**Found by.** A model that tested corrections on real processes.

**How it showed.** The sender filled in a wrong energy. After `reindex --geometry`, the earlier epoch indexed in full, and later ones at 3%. `enough` kept the wrong energy in all.

**Cause.** A frame's own energy was overruled only if the epoch's geometry differed from its first version, and later epochs open with the corrected one. Completeness and the picture never asked.

**Fix.** The geometry is compared with the one that the edge nodes loaded. Indexing, completeness, the picture and exports all follow that.

**Test.** `tests/ledger/test_photon_energy.py`. Both cases pass on real processes.

**Cost.** Marks can change, so `ledger/reading.py` has a new version, and a ledger counts again once after the upgrade. `LatestHit` has a new field.

**Since then.** [N334](N334-corrected-energy-lapsed.md) has replaced the rule for later epochs, which lapsed in two cases.
