# N1725: `retire` waited for the original of a copied `data`

**State.** Open.

**Found by.** A model that tested the fixes of N608, N1094 and N1099 on real processes.

**How it showed.** It called the original not linked, although all its hits had two copies.

**Cause.** The fix of N608 compared paths.

**Fix.** A folder whose segments the node also has in its own is passed over. What is left: once those have been rewritten, `retire` still
waits, which is safe. Comparing batches would read the whole original at every try.

**Test.** `members/earlier_experiments::the_original_of_a_data_folder_that_was_copied_keeps_no_node_from_retiring`, an expected failure for
what is left. It was not run without the fix; the finder's case failed without it.

**Cost.** None.

**Rank.** 3
