# N687: a stopped jet behind a window counts as blanks after a start

**State.** Open.

**Found by.** A model that tested the reduction.

**How it showed.** A reducer that starts while the jet is off, behind a window that gives a ring, counts blanks and gives no warning. A thin
flank of the jet with very few hits counts as no jet.

**Cause.** The ring's usual height dies with its process. Without it, these frames are those of a thin jet of buffer.

**Fix.** None, and none was built.

**Test.** `tests/science/test_solvent.py`, `test_a_start_behind_a_window_with_a_ring_shows_that_the_jet_is_off`, is expected to fail.

**Cost.** None.

**What is left.** A restarted reducer could be handed the last height by its node. That would not help an experiment's first start. Calling
every ring without crystals `jet unknown` was rejected on paper: a jet of buffer would never get its true rate of 0.
