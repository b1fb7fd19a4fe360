# N679: no cell is found for rough plates with a long edge

**State.** Open.

**Found by.** A model that tested the indexer.

**How it showed.** Of 20 sets of 30 rough plates, with edges of 250 to 600 Å, 3 get their cell and 17 get none.

**Cause.** Not the guess, as was thought. For the edge of 340 Å the very first guess is right, and has the best evidence. But a dozen
smaller cells with the same plane index up to 19 of the 30 stills, against its 23. The volume of one divides the true cell's by chance, so
`_chosen` drops the true one as a supercell.

**Attempts.** Adding the scores of each height over all stills finds 310, 340 and 382 Å for edges of 310, 340 and 380. As a further source
of guesses it changed none of the 20 answers. Dropping a supercell only if its edges are vectors of the smaller lattice gave 9 true cells in
place of 3. It also gave one wrong cell and three false second forms, where there had been no wrong answer, so it was not kept. With a test
that refuses a cell of the same plane, it might be. Dropping it only if the smaller cell explains 90% as many peaks of the stills that
both index gave 2 true cells in 8 sets in place of 1, and no wrong one. It did not mend the edge of 340 Å, and was not kept.

**Test.** `tests/science/test_oriented_plates.py`, `test_the_cell_of_rough_plates_with_a_very_long_edge_is_found`, is expected to fail.
