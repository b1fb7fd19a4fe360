# N1701: a streak with ice or salt in the same frame counted as a hit

**State.** Open.

**Rank.** 2

**Found by.** A model that followed a report of artefacts that were counted as hits.

**How it showed.** A drill with salt and a streak, each in half of the frames, counted 540 hits for about 422 crystals. In 3,000 simulated
frames with 570 crystals, either powder with a streak gave 79 false hits, and each alone at most 2.

**Cause.** The streak's knots were set aside only if they were a quarter of all peaks. Otherwise they passed for a weak crystal among the
powder.

**Fix.** In a frame that shows a streak, the fullest line through the beam is set aside whatever its share, and what is left must be enough
for a crystal. Those 79 are now 2, and no crystal is lost. With ice, salt and a streak together, 265 became 25.

**Test.** `tests/science/test_mixed_artefacts.py`.

**Cost.** These are the third rules of screening. Only a new experiment gets them, since a ledger of 0.5.0 would count its epochs otherwise.
A frame with a streak costs up to 128 passes over its peaks.

**What is left.** Those 25, where the spots of two powders lie thinly on many rings. That case of the test is expected to fail. The report
itself, of 14,707 frames in one epoch, was not repeated. False lattices do not explain it: the indexer accepted 2 of 4,800 lists of powder,
over five cells. Having the edge flag such rows as lying on known rings would have needed no new rules, but left 52 of 79: the knots lie
nearest the beam, and pass for a lattice there.
