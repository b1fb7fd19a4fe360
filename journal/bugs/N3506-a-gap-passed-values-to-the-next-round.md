# N3506: a gap in the frames passed their values to the next round

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the fix of N3172 on real processes.

**How it showed.** Three seconds of the first round had no frames. In the second, 19 shots without a reading got the first round's delays. Fifteen shots before the gap lost theirs.

**Cause.** The gap's ids passed for unique. While they were the newest, the ids seemed not to come round at all.

**Fix.** Where ids have a round, a call reaches only the shots near its moment. They count as coming round until a whole round has passed without a repeat.

**Test.** `test_ids_whose_frames_were_lost_in_one_round_come_round_like_the_others`. On real processes, no delay is wrong or lost.

**Cost.** In such a run, values that were given by id over ten seconds ahead are missing, also for ids that came only once.
