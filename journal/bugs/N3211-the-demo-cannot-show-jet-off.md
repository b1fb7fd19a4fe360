# N3211: the demo could not show `jet_off`

**State.** Fixed.

**Found by.** A model that used the page of 0.7.0 in a real browser.

**How it showed.** With the jet at -50, hits fell thirtyfold, and the page said that nothing needed attention.

**Cause.** The demo kept half of the solvent ring and 3% of the hits at any position, so its jet never left the beam.

**Fix.** Below -43 the jet misses the beam: there is no ring and no hit. The ranges that the manual tunes are unchanged.

**Test.** `tests/sim/test_demo_jet.py`.

**Cost.** None.
