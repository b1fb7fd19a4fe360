# N1064: late hits were lost beside an agent or edge nodes of 0.5.0

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the fix of N1007, which had caused it, on real processes.

**How it showed.** In a rolling upgrade, 78 of 141 late hits lost their pixels.

**Cause.** That release does not tell of replaced settings, and the lane no longer remembered any.

**Fix.** The lane notes each change that it follows and is not told of. A gateway that was down across such a change still cannot know of it, as in 0.5.0.

**Test.** `test_late_hits_are_kept_under_an_agent_that_names_no_replaced_settings` in `tests/adapters/test_late_frames.py`.

**Cost.** None.
