# 5.10b: the case of the lost setting can stop in its set-up

**Found by.** A model that reran the cases of 5.10.

**How it showed.** `lost_setting_is_still_best` stopped with "the new setting did not win", before it reached the bug.

**Cause.** Its set-up needs a trial of +35% to be decided within 60 moves, which is near the limit of what a trial can call. That time it stayed
undecided. In a later run, with 7 to 12% of the frames missing, it was decided after 41 moves, with a lower limit of +1.4%.

**Result.** That run of the unchanged case passed. So did a copy in which the new setting is 80% better, after 31 moves. Both named the
new setting as the best. Nothing in the product was changed.
