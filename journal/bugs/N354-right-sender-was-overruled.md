# N354: a right sender whose shots jitter was overruled

- **Found by** a model that reviewed the fix of [N334](N334-corrected-energy-lapsed.md) on real processes. That fix caused it.
- **How it showed:** The sender gave each shot's true energy, with 0.3% of jitter. After the geometry was corrected to that energy, later frames got the geometry's, also after a small move.
- **Cause:** The sender was taken for wrong if one block's median was over 0.1% from the corrected value.
- **Fix:** It is right if it is within 1% of that value, and nearer to it than to the old one.
- **Cost:** A sender that is wrong by under 1%, while the old geometry was wrong by more, is no longer overruled in later epochs. That needs two different mistakes, so it is the rarer case.
- **Test:** `tests/ledger/test_photon_energy.py`, which also has the expected failure.
