# A corrected photon energy lapsed in later epochs (N334, N336)

**Found by.** A model that reviewed the fixes of [N231](N231-corrected-energy-ended-with-its-epoch.md) and [N330](N330-one-correction-overruled-later-energies.md) on real processes.

**How it showed.** The sender gave a wrong energy. After `reindex --geometry`, later epochs stopped indexing if that value was not the old geometry's, or once the edge nodes loaded the corrected file.

**Cause.** The value to overrule was guessed from the geometry that the edge nodes had loaded.

**Fix.** The edge nodes tell the agent which energy the sender gives. A correction stores it as `Indexing.replaced_ev`, and later epochs inherit it.

**Test.** `tests/ledger/test_photon_energy.py`. Both cases pass on real processes.

**Cost.** `Indexing` and `ReductionLoading` have new fields, and a ledger counts again once after the upgrade. A correction that an earlier release stored overrules nothing in later epochs, as in that release.

**After a restart.** Edge nodes that had had no frame since their start knew no energy, so the old geometry's stood in for the sender's. They now take it from their newest saved block.
`tests/edge/test_sender_energy.py` shows that.

**What was left,** until [the user's command decided](../photon-energy.md). Both cases had an expected failure, and in both a wrong and a true energy look the same.

- Before any frame is saved, a later energy that is neither the old geometry's nor the new one may be the sender's mistake or a real move. Overruling all of them was the first fix, and caused
  [N330](N330-one-correction-overruled-later-energies.md).
- Shots jitter by some tenths of a percent, so a true move to within 1% of the replaced value is overruled too, unless the geometry follows it. Judging the sender to 0.1% was tried, and caused
  [N354](N354-right-sender-was-overruled.md).
