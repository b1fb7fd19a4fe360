# N3982: frames that a gateway held lost their setting in a pause of the detector

**State.** Fixed.

**Rank.** 3

**Found by.** A model that tested the fix of [N626](N626-counter-that-reads-high.md) on real processes.

**How it showed.** The edge nodes were paused for 5 s, and the detector paused after 1.5 s of those. In two outages of six, all 160 to 170 frames that the gateway held went to a `leap` transition.

**Cause.** The agent took the waiting frames for held only if the gateway's oldest lay at the watermark or before it. But the last frames before an outage are often acknowledged before the agent has asked for them.

**Fix.** The gateway's oldest frame may lie up to 1.5 s of frames beyond the watermark. A gateway that has given up more than that still has its frames listed as missing, as before.

**Test.** `test_frames_that_are_saved_after_a_long_outage_of_saving_keep_their_epoch` in `tests/control/test_high_counter.py`, with `unheard` frames.

**Cost.** While a gateway holds frames, a loss of up to 1.5 s before them is listed only once another frame arrives, or the series ends.
