# N2274: a faint signal made the merge doubt a true space group

**State.** Fixed before it was released.

**Rank.** 2

**Found by.** A model that tested the merge on real data.

**How it showed.** One of about 200 random parts of the real CPV stream got "The intensities lack the symmetry of I 2 3", which is its true group. That part had 200 crystals.

**Cause.** The test in a lower symmetry trusted a correlation of 5.5 standard errors. The best of eight labellings is that high so easily that another can seem to have lost it all.

**Fix.** A lower symmetry can raise a doubt only if its halves correlate by over 10 standard errors. False doubts on that stream reached 7.6 before the check of the likelihood, and the true doubt of I 4 3 2 reaches 22.

**Test.** `test_a_faint_signal_in_part_of_the_real_cpv_stream_does_not_doubt_its_true_group` in `tests/science/test_merging.py`.

**Cost.** A wrong group is noticed later. In N681's simulations, 39 of 88 merges of 30 crystals are doubted, where 66 were. With 60 crystals it is 81, where 86 were. With 120 or 400, nothing changes.
