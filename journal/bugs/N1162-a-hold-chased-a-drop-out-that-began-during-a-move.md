# N1162: a hold chased a drop-out that began during a move

**State.** Fixed.

**Found by.** An existing test, after other fixes had shifted its timing. A model traced it.

**How it showed.** In virtual time, the jet stopped for 1.5 s just as a hold returned from a flank. The hold moved twice, first by 16 µm.

**Cause.** Only later readings at a place were checked for a drop-out, never the first.

**Fix.** The first is checked too, if the place is within half a width of the best.

**Test.** `test_a_hold_does_not_chase_a_dropout_that_begins_as_it_returns_from_a_flank` in `tests/verdicts/test_tune.py`. It was not run on real
processes.

**Cost.** A jump at that very moment is searched for 2 s later, like any other.

**Rank.** 3  **Tried.** Checking the first reading after any move took a flank that was truly dark for a drop-out. On a flank, one reading
cannot tell the two apart.

**The second fix.** That left a drop-out that begins during a move to a flank. One reading cannot tell, but two seconds can. So after any move from a good place, a dark reading is held back
like a drop-out. If the flank is still dark then, the reading counts, and no search begins. The test's second case, which was an expected failure, passes.

| Holds of 200 s, on the same 24 new seeds | Share of the best yield, before | Now |
|---|---|---|
| The jet walks and jumps | 90.9% | 90.9% |
| The same, without a ring | 86.8% | 87.0% |
| A flat top with steep flanks | 90.5% | 90.4% |
| A drop-out in 15 s, on a rough jet | 86.5% | 86.9% |
| A drop-out in 4 s; the same without a ring | 73.8%; 77.4% | 77.3%; 78.8% |

No difference is beyond chance, so this shows only that the wait on dark flanks costs nothing. A drop-out during the hasty moves after a jump is still taken for a dark place.
