# N3504: a drifting jitter passed for the whole delay

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the fix of N3178 on real processes.

**How it showed.** A stage stood at 0 and at 10 ps. The tool gave only the jitter, which drifted by 0.1 ps. `merge --by delay_ps` pooled all 265 crystals in one file.

**Cause.** Any clear difference between the steps' mean delays counted as following the stage.

**Fix.** The delay must also move by at least half as much as the stage. The endings of the two names give the units.

**Test.** `test_a_jitter_that_drifts_is_not_taken_for_the_whole_delay`. On real processes, the merge is refused.

**Cost.** A stepped stage whose name has no unit is refused, as in 0.7.0.
