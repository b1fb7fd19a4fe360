# An upset that ended in two stages was called at every move

**Found by.** A model that tested verdicts on real processes.

**How it showed.** Each move quartered the hit rate for 2 s and cost 10% of resolution for 7 s. All of 8 moves were called "Less sharp".

**Cause.** Every metric's hold ended at the first step, so verdicts waited for only 4.5 s.

**Fix.** A hold ends at the last step or turn within the 10 s that are watched.

**Test.** `verdicts/held_upsets::an_upset_that_ends_in_two_stages_is_called_only_at_the_first_move`. On real processes only the first move of 8 is called.

**Cost.** A step that has nothing to do with the upset can lengthen the wait, to 13 s at most.

**What is left.** The verdict on the first such move can stand to the end of its stay, since it rests on the frames before the first step.
