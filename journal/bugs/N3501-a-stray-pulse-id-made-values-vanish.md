# N3501: a stray pulse id made other shots' later values vanish

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the fix of N3172 on real processes.

**How it showed.** The ids only rose, but one frame in 30 had the id 0. Of 385 frames with an id of their own, 110 lacked their confirmed delay, without a warning.

**Cause.** Any repeat passed for a round. The distance between the zeros became its length, so a call reached only a few frames.

**Fix.** Ids have a round only if two neighbouring bursts repeat in their order. Only such repeats give its length.

**Test.** `test_frames_with_the_id_zero_make_no_round`. On real processes, no frame lacks its delay.

**Cost.** None.
