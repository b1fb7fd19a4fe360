# N2104: a lane that was cut off lost two blocks

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested near misses on real processes, on a very busy machine.

**How it showed.** A lane at 200 Hz, with a knob `photon_ev`, was cut off from all edge nodes for about 7 s. It reported two blocks, 12 frames, as lost because they "were not reduced in time". Results listed them as missing.

**Cause.** A lane that was a moment behind sent blocks raw to a node that no longer answered. They then waited in a queue of blocks to be sent again, which the
lane's reducer never looked at, so they aged out after 5 s. As records they would have been held for 60 s. The original run was not repeated, so this is the likely cause and not a proven one.

**Fix.** That queue is gone ([the redesign of sending](../sending.md)). A raw block for which no node answers goes back to the state `RAW`, at its old place, and the reducer takes it.

**Test.** `tests/edge/test_spilling.py::test_a_lane_that_is_cut_off_reduces_the_blocks_that_it_had_sent_raw`.
