# N834: tune rested where it lost the beam

**State.** Fixed.

**Found by** a model that tested 0.5.0.

**How it showed.** A search moved to where the monitor reads 0, and rested there for ever.

**Cause.** Every reading without beam was taken for an outage of the source.

**Fix.** The move is taken back. If the beam is there at once, the dark place counts as giving nothing. The first attempt took back any move, and failed the test of resting without beam, whose shutter closes just as a move ends. So a place between lit ones is now taken for lit.

**Test.** `tests/api/test_tune_endings.py::test_it_leaves_a_place_where_its_own_move_lost_the_beam`

**Cost.** Two moves for each dark place, and at most one move if a shutter closes just after a move outwards.
