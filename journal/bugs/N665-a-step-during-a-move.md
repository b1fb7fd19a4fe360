# N665: a step of the jet during a move is put down to it

**State.** Beyond fixing.

**Found by.** A model that read the manual of 0.5.0.

**How it shows.** 27 of 700 idle moves were called on a jet with two levels, and 3.5% with long moves.

**Why no fix is possible.** A step during the move and an effect of the move give the same frames, and twofold effects must be called. Only the share of such calls can be bounded, and the measured shares are within the 5%.

**Test.** The expected failure `tests/verdicts/test_same_frames.py::test_a_step_of_the_jet_during_a_move_is_not_put_down_to_it`. Nothing was run on real processes.
