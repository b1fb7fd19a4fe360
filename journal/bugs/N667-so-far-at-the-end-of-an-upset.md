# N667: the quick statement puts the end of a long upset down to the next move

**State.** Beyond fixing.

**Found by.** A model that read the manual of 0.5.0.

**How it shows.** An upset of over 7 s that ends just as the next move is made is stated as that move's effect. A true undo after a shorter stay is not stated.

**Why no fix is possible.** An upset that ends at a move gives the frames of an undo. Any length at which the two are told apart makes one of those errors. That the statement on yield can be late on busy cores is a matter of speed.

**Test.** The expected failure `tests/verdicts/test_same_frames.py::test_the_end_of_a_long_first_upset_is_not_stated_of_the_next_move`. Nothing was run on real processes.
