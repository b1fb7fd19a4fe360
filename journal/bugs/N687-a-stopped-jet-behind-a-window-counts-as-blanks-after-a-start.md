# N687: a stopped jet behind a window counts as blanks after a start

**State.** Beyond fixing, in what is left. Two models that did not write the code checked the argument: see [the limits](../limits.md#a-second-check).

**Found by.** A model that tested the reduction.

**How it showed.** A reducer that started while the jet was off, behind a window that gives a ring, counted blanks and gave no warning. A
thin flank of the jet with very few hits counts as no jet.

**Cause.** The ring's usual height died with its process. Without it, these frames are those of a thin jet of buffer.

**Fix.** A lane tells the edge nodes its ring's height whenever that changes by a fifth. Each node keeps the latest in its file
`solvent_ring`, and gives it to its own reducer and to every lane that connects. A reducer inherits it only while it has none of its own,
and never hands an inherited one on. Such frames are now `jet unknown`.

**Test.** `tests/edge/test_jet_memory.py` restarts the lane, with and without all edge nodes, and fails without the fix.
`tests/science/test_solvent.py` has a weaker beam, a thinner jet and a dry sample after the restart. On real processes, with the lane and
both nodes killed, 0 of 300 frames without a jet were flagged before, and 292 now. A node of 0.5.0 beside a new one was not run: the two new
fields have defaults, which it passes over.

**Cost.** A sample that became thinner or dry while the cluster was down gives no rate until its crystals prove it, as it would without the
restart.

**What is left.** A start before the jet has ever run, which `test_a_start_behind_a_window_with_a_ring_shows_that_the_jet_is_off` shows.
Those rows equal the rows of a running jet of buffer, which must get its true rate of 0, so no rule on frames can mend it. The thin flank
was not worked on.
