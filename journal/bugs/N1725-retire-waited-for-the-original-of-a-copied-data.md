# N1725: `retire` waits for the original of a copied `data`

**State.** Open.

**Found by.** A model that tested the fix of N608 on real processes.

**How it showed.** It calls the original not linked, although all its hits have two copies. That is safe, and `--keep-disk` is offered.

**Cause.** The fix of N608 compares paths.

**Fix.** None was kept. Passing over a folder whose segment files the node also has in its own did not cure the finder's case. Left to try:
compare their batches. The fix of N608 stays, since the old bug lost frames.

**Test.** `members/earlier_experiments::the_original_of_a_data_folder_that_was_copied_keeps_no_node_from_retiring` is an expected failure.

**Cost.** None.

**Rank.** 3
