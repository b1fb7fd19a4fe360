# N3803: frames without a jet counted as blanks if the jet stopped while a lane was behind

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the core on real processes.

**How it showed.** After a burst of hits the jet stopped. Of 2,010 frames without it, 1,947 were usable blanks, and the final hit rate was 19% for a true 38%.

**Cause.** The solvent ring's state took the order of reduction for that of capture. A lane that is behind reduces some new frames first, so ten old hits came after the ring had gone, and proved a sample without a ring.

**Fix.** The state is kept as it was after each of the last 1,024 calls. A call goes on from that of the nearest frames captured before its own. There is [no second search](N3861-counting-first-cost-pixels.md) any more.
Going strictly by frame numbers would have left out the hits, which other threads overtake. So frames within 50 ms share a state, and those from before the ring went teach it nothing.

**Test.** `test_frames_are_judged_by_the_jet_of_their_own_time_when_newer_ones_are_reduced_first`, and the test after it. The finder's script then had 13 such blanks on either network, and a hit rate within 0.7 points of the true 38%.

**Cost.** A search of 1,024 entries for each call, and 160 kB for each reducer.
