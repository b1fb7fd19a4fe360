# N2277: a preferred orientation and an unmasked shadow make the merge doubt a true space group

**State.** Open.

**Rank.** 3

**Found by.** A model that tested the merge.

**How it showed.** In 200 synthetic stills within 10 degrees of one orientation, with half of the detector at 2% of its light, P 4 2 2, P 21 21 21 and I 2 3 were all doubted. None was within 25 degrees, or without the shadow.

**Cause.** The shadow then hides the same reflections in every crystal, and not their mates. So the intensities really lack the symmetry, and the merge is wrong, though for another reason than it gives.

**Fix.** None was built. The merge would have to fit a scale for each part of the detector, and with one orientation that fits a lower symmetry just as well. Masking the shadow avoids it.

**Test.** `tests/science/test_shadowed_merge.py` is an expected failure.
