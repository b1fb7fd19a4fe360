# Rough plates got no cell, or a false second form

**Found by.** The model that fixed [N90](N90-plates-on-a-chip-get-a-false-cell.md). The model that fixed this found the second form.

**How it showed.** Of 15 simulated sets of 30 plates, 6 got their cell alone, one also got a false second form, and 8 got none.

**Cause.** The search found the true cell, and then took a smaller one with the same plane, by a rule that is meant for supercells. And a second form could index 30% of the first one's stills.

**Fix.** The smaller cell wins only if the larger one's volume is a multiple of its own. A second form may index 15% of the first one's stills. Ten sets get their cell, and none a false one.

**Test.** `tests/science/test_oriented_plates.py`. It was not run on a live cluster.

**Cost.** None that we measured.

**What is left.** Five sets get no cell, among them all three with an edge of 340 Å, which is an expected failure. Guessing from 30 stills in place of 8 did not help, in the set that we tried it on.
