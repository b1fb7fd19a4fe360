# N681: nearly symmetric cells

**State.** Fixed for the merge, which no longer mixes reflections in silence. What is left is a limit of indexing by positions.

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

**The other lattices.** Every lattice type is now tested in groups that any lower lattice would include: P 1 for monoclinic, orthorhombic and
rhombohedral, 2 along the unique axis for tetragonal, both for hexagonal, and 222 and 3 for cubic. That alone brought back the false doubts of the first
attempt. With 12 possible labellings and few crystals, each half settles into patches, and true symmetries then look broken. A least number of crystals would
have to depend on how strong they are. So a doubt now counts only if the lower symmetry gives the crystals of each half a higher likelihood, by the
other half's intensities, than the given symmetry does.

| Simulated stills, 29 merges a case, of 30 to 1,500 crystals | 0.6.0 | Lower lattices | With the likelihood |
|---|---|---|---|
| 11 true groups: doubted, of 319 | 0 | 29 (P 6, P 6 2 2, P 4 3 2) | 0 |
| 11 groups taken for a higher lattice: doubted, of 319 | 55 | 292 | 291 |

A later fix, N2274, made the doubt more cautious with few crystals, and its record has the newer counts. Here, the misses are at 30 or 60 crystals, but for a rhombohedral cell taken for cubic, which was missed in 4 of 13 merges of 120 crystals or more.
`test_a_cell_that_was_taken_for_a_higher_lattice_gets_the_right_group_named` and `test_few_crystals_of_a_high_symmetry_do_not_feign_a_lower_one` hold this.

**Cost.** A reference of 1,500 crystals takes 1.5 to 3 times the CPU, on a busy machine: 0.9 s in place of 0.6 for P 4 2 2, and 3.4 s in place of 1.3 for P 4 3 2. It is made
again only when a data set has doubled.

**What is left.** The found cell and the exported axes are as before. If edges differ by 1% and vary by 1%, 5 of 50 crystals are swapped, and the merge leaves them so.
