# N1704: a weak beginning left the indexing unresolved

**State.** Fixed.

**Rank.** 3

**Found by.** A model that read the code.

**How it showed.** In P4, 2,000 frames with next to no signal and then 4,000 good ones stayed `unresolved` and not enough, and would have
until 16,000 frames.

**Cause.** The seed was chosen anew only when the data set had grown eightfold.

**Fix.** It is chosen anew whenever the data set has doubled, so it always stands for half or more.

**Test.** `tests/refine/test_merged_truth.py`, `test_a_weak_beginning_does_not_leave_the_indexing_unresolved`.

**Cost.** All is merged again at each doubling, so a frame is merged two or three times in place of one or two. Nothing is integrated again.

**A test changed.** `test_the_seed_depends_only_on_the_set_and_changes_seldom` had one seed from 2,000 to 15,999 frames, which is this bug.
The fix narrowed those ranges and left 4,000 to 15,999 and 32,000 on unchecked. The test now pins every step up to 40,000, and has the
original ranges again for a growth of eight.
