# N2740: some late images were dated by their arrival

**State.** Fixed.

**Rank.** 3

**Found by.** A model that had not written the code, with `gateway --source` behind a link that carried a third of the frame rate (seed 806 of [the audit](../audit-of-0.7.0.md)).

**How it showed.** While the backlog grew, an epoch's `frame_times` jumped forward by the backlog and back again, four times in a hundred frames. Those frames were dated up to 5.7 s late, where the manual says about 2 s.
No frame was counted under a wrong setting.

**Cause.** A gateway gives the age of the newest image that it has seen. If that image has overtaken another, the gateway waits a moment before it counts either.
The agent used an age only if it was of exactly the newest counted frame. Otherwise it took that frame to have been exposed just now.

**Fix.** The agent also uses the age of a later frame, and counts back from it at the frame rate.

**Test.** `test_images_that_overtake_each_other_in_a_backlog_have_the_clock_times_of_their_exposures` in `tests/adapters/test_dectris_lateness.py`. Before the fix, 11 of its 600 frames were up to 3.9 s off.
