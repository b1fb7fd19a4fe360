# N681: nearly symmetric cells

**State.** Open.

**Found by.** A model that tested the indexer.

**How it showed.** A found cell within 0.5% of a higher symmetry is given as the higher, and the axes of a nearly symmetric cell may be
swapped. Crystals of 60 x 60.1 x 45 Å, taken for tetragonal, were merged in P 4 2 2 without a word.

**Cause.** Indexing uses only positions. The merge tested no symmetry below the lowest of the cell's lattice type.

**Fix.** A tetragonal merge is also tested in 222, and then names that group and withholds "Enough". In 80 merges of truly tetragonal
crystals it never did so. With the right group, the merge already put all swapped axes right, for edges that differ by up to 0.5%.

**Attempts.** Testing every merge in P 1 doubted a true I 2 3 at 60 crystals, and failed two tests, one of them on real data. Letting the
merge swap edges that differ by up to 2% resolved those too. But it swapped 0.3 to 0.7% of weak crystals that were right, and two builds
would disagree on the labellings. Neither was kept.

**Test.** `tests/science/test_merging.py`, `test_an_orthorhombic_cell_that_was_taken_for_tetragonal_gets_the_right_group_named`, fails
without the fix. It was not run on real processes. Two tests of `tests/science/test_nearly_symmetric_cells.py` are expected to fail.

**Cost.** A tetragonal reference is settled once more.

**What is left.** The found cell and the exported axes are as before, and other lattice types are not tested lower. If edges differ by 1%
and vary by 1%, 5 of 50 crystals are swapped, and the merge leaves them so.
