# N1018: successor rested in the dark

**State.** Fixed.

**Rank.** 1

**Found by** a model that tested the first fixes.

**How it showed.** A hold whose API process died during a move into the dark rested there for ever.

**Cause.** The lit places were only in memory.

**Fix.** They are in the tune's record.

**Test.** `tests/api/test_tune_endings.py::test_it_leaves_a_place_where_its_own_move_lost_the_beam`

**Cost.** Twelve more places in that record.
