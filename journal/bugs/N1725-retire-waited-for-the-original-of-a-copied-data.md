# N1725: `retire` waited for the original of a copied `data`

**State.** Fixed.

**Found by.** A model that tested the fix of N608 on real processes.

**How it showed.** It called the original not linked, although all its hits had two copies.

**Cause.** The fix of N608 compared paths.

**Fix.** A folder is passed over if one that the node hands over has all its batches, by their indexes. An archive node needs their pixels
too. Comparing the names of the segment files was tried first, and did not cure the finder's case.

**Test.** In `members/earlier_experiments`, `the_original_of_a_data_folder_that_was_copied_keeps_no_node_from_retiring` was an expected
failure. `the_original_of_a_copy_that_lacks_batches_keeps_its_node_from_retiring` has real batches. On real processes, a copied `data` held
`retire` up before the fix, and does not now.

**Cost.** Such a node reads the indexes of both folders when it is retired. That was not measured.

**Rank.** 3
