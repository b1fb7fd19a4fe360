# N852: a crystal that stayed made noise "Enough"

**State.** Fixed.

**Found by.** A model that tested the release.

**How it showed.** Unrelated intensities had a CC1/2 of 0.46 when crystals stayed for ten frames.

**Cause.** Blocks of 16 frames went to the halves in turn, so a crystal was in both.

**Fix.** The half goes by bands of an angle of the orientation that is the same in every indexing. The case now gives -0.01. Repeats still count in the multiplicity and the sigmas.

**What failed.** Bands of 3 degrees for every lattice: 60 crystals that stayed for 100 frames gave 0.14, and two older tests narrowly failed (the real CPV stream, and the growth of the resolution). The bands now widen as the symmetry falls, and all three pass. Those two tests depend on the split: of eight directions tried on CPV, one gave labellings that agreed only 73% with the others' (else 91 to 96%). Eight splits by blocks gave 92% or more.

**Test.** `tests/refine/test_merged_truth.py`, `test_a_crystal_that_stays_in_the_beam_does_not_agree_with_itself`.

**Cost.** The halves are equal in size only on average.

**A sweep.** In 80 simulated shifts with mean stays of 1, 5, 20 and 200 frames, equal tags were never said to differ. None of the 40 with
unrelated intensities was enough. With only 30 crystals, their overall CC1/2 still came to 0.35 in one.
