# N3211: the demo cannot show `jet_off`

**State.** Open.

**Found by.** A model that used the page of 0.7.0 in a real browser.

**How it showed.** With the jet at -50, hits fall thirtyfold, and the page says that nothing needs attention.

**Cause.** The demo keeps half of the solvent ring and 3% of the hits at any position, so its jet never leaves the beam.

**Fix.** None was tried, for lack of time.

**Test.** `sim/demo_jet::a_jet_far_from_the_beam_gives_no_solvent_ring` is an expected failure.

**Cost.** None.
