# N668: a move that stops the jet has no verdict

**State.** Open.

**Found by.** A model, while it worked on [drop-outs](../dropouts.md).

**How it showed.** A move that kills the jet altogether stays undecided.

**Cause.** Such a stay has no frames with jet, and so no rates to compare.

**Fix.** fe0d613b blamed the move for a drop-out that began within its wait and outlasted every earlier one. That called at most 1.7% of
idle moves on six jets, and worked in a drill. But a tester then got false verdicts from it in plain use (N1039, N1040), so it was taken
out: a wrong verdict is worse than none. The next try needs a count of dark frames in each slice, and must add all time without beam or
frames to the move's gap.

**Test.** The expected failure in `tests/verdicts/test_stoppage.py`.

**Cost.** None.
