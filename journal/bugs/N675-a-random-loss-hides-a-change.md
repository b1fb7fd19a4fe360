# N675: a random loss that changes at a move hides a change

**State.** Beyond fixing.

**Found by.** A model that read the manual of 0.5.0.

**How it shows.** If a random loss of frames begins, ends or grows at a move, even a twofold change stays undecided.

**Why no fix is possible.** With 2% hits, a further 2% of lost frames could be all the hits. A loss that picks hits leaves the same records as a blind loss and a real fall. Hits are larger and slower than blanks, so such a loss is likely. The verdict's `detail` says so.

**Test.** The expected failure `tests/verdicts/test_open_limits.py::test_a_random_loss_that_begins_or_ends_at_the_move_leaves_a_twofold_change_visible`. Nothing was run on real processes.
