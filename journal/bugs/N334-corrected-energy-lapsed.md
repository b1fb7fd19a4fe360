# A corrected photon energy lapsed in later epochs (N334, N336)

**Found by.** A model that reviewed the fixes of [N231](N231-corrected-energy-ended-with-its-epoch.md) and [N330](N330-one-correction-overruled-later-energies.md) on real processes.

**How it showed.** The sender gave a wrong energy. After `reindex --geometry`, later epochs stopped indexing if that value was not the old geometry's, or once the edge nodes loaded the corrected file.

**Cause.** The value to overrule was guessed from the geometry that the edge nodes had loaded.

**Fix.** The edge nodes tell the agent which energy the sender gives. A correction stores it as `Indexing.replaced_ev`, and later epochs inherit it.

**Test.** `tests/ledger/test_photon_energy.py`. Both cases pass on real processes.

**Cost.** `Indexing` and `ReductionLoading` have new fields, and a ledger counts again once after the upgrade. A correction that an earlier release stored overrules nothing in later epochs, as in that release.

**What is left.** If the edge nodes have had no frame since they started, the old geometry's energy stands in for the sender's. A true move to within 1% of the replaced value is overruled too, unless the geometry follows it.
