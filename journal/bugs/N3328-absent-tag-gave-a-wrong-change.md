# N3328: a dark lane that held one tag gave a wrong change

**State.** Fixed for tags by frame number.

**Found by.** A model that tested the clients on real processes.

**How it showed.** Two lanes took the frames in turn, and the one with all the pumped frames was dark. A move that cost 45% of the yield was bounded at x0.84 to 1.20.

**Cause.** Absent frames were taken to be as rich as in earlier epochs. But a move may act on one tag alone.

**Fix.** While a tag's frames are missing, the limits of the hit rate and the yield of all frames reach to what those frames could have made of them (`counts/absent_tags.py`).

**Test.** `test_the_limits_of_all_frames_allow_for_a_tag_whose_frames_are_missing`. The finder's script gives "Cannot tell", x0.30 to 3.68.

**Cost.** Hardly any move is called on all frames until the lane is back.

**What is left.** Tags by slot or by sender, which a missing frame does not show; a tag that keeps over 5% of its frames; the indexing rate and the resolution; and trials, which were not looked at.
