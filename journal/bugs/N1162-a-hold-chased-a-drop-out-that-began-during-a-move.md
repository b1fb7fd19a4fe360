# N1162: a hold chased a drop-out that began during a move

**State.** Open.

**Found by.** An existing test, after other fixes had shifted its timing. A model traced it.

**How it showed.** In virtual time, the jet stopped for 1.5 s just as a hold returned from a flank. The hold moved twice, first by 16 µm.

**Cause.** Only later readings at a place were checked for a drop-out, never the first.

**Fix.** The first is checked too, if the place is within half a width of the best.

**Test.** `test_a_hold_does_not_chase_a_dropout_that_begins_as_it_returns_from_a_flank` in `tests/verdicts/test_tune.py`. It was not run on real
processes.

**Cost.** A jump at that very moment is searched for 2 s later, like any other.

**Rank.** 3  **Tried.** Checking the first reading after any move took a flank that was truly dark for a drop-out. On a flank, one reading
cannot tell the two apart.

**Left.** A drop-out that begins during a move to a flank, or while the fit has misplaced the peak, is still chased.
