# N3328: a dark lane that held one tag gave a wrong change

**State.** Fixed for verdicts and intervals. Open for trials.

**Found by.** A model that tested the clients on real processes.

**How it showed.** Two lanes took the frames in turn, and the one with all the pumped frames was dark. A move that cost 45% of the yield was bounded at x0.84 to 1.20.

**Cause.** Absent frames were taken to be as rich as in earlier epochs. But a move may act on one tag alone.

**Fix.** While a tag's frames are missing, the limits of the hit rate and the yield of all frames reach to what those frames could have made of them (`counts/absent_tags.py`).

**Test.** `test_the_limits_of_all_frames_allow_for_a_tag_whose_frames_are_missing`. The finder's script gives "Cannot tell", x0.30 to 3.68.

**Cost.** Hardly any move is called on all frames until the lane is back.

**The second fix.** That left out tags by slot or sender, a tag that keeps some frames, the indexing rate and the resolution. Now one rule gives each tag its missing frames, at its own rates in this epoch, or at any if it has next to none.
A sender's shares come from the epoch's complete slices. Without those, all missing frames may be any one tag's, so a declared tag that is not in use also costs verdicts during a loss.

**What is left.** A trial counts the frames that arrive, whatever their tags. So its answer is then about those frames. That has no test.
