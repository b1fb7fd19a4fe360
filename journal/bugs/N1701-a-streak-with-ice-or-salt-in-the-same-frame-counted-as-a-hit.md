# N1701: a streak with ice or salt in the same frame counted as a hit

**State.** Fixed.

**Rank.** 2

**Found by.** A model that followed a report of artefacts that were counted as hits.

**How it showed.** A drill with salt and a streak, each in half of the frames, counted 540 hits for about 422 crystals. In 3,000 simulated
frames with 570 crystals, either powder with a streak gave 79 false hits, both with a streak 265, and each alone at most 2.

**Cause.** The streak's knots were set aside only if they were a quarter of all peaks. Otherwise they passed for a weak crystal among the
powder. And where one powder hides the other's rings, only the rings of earlier frames show it, but the knots counted against those.

**Fix.** In a frame that shows a streak, the fullest line through the beam is set aside whatever its share, and what is left must be enough
for a crystal. That made 79 into 2, and 265 into 25. The edge leaves out the same line when it compares a frame with the known rings, which
makes those 25 into 3, all in the first 23 frames. No crystal is lost.

**Attempts.** The edge's part alone left 52 of 79: the knots lie nearest the beam, and pass for a lattice there. The report itself, of
14,707 frames in one epoch, was not repeated. False lattices do not explain it: the indexer accepted 2 of 4,800 lists of powder, over five
cells.

**Test.** `tests/science/test_mixed_artefacts.py`. The case of two powders failed before, and was not run on real processes.

**Cost.** These are the third rules of screening. Only a new experiment gets them, since a ledger of 0.5.0 would count its epochs otherwise.
The edge's part only sets flags in new rows. A frame with a streak costs up to 128 passes over its peaks, in the ledger and, once rings are
known, at the edge.
