# N1422: silent knobs were called moved by hand

**State.** Fixed.

**Rank.** 3

**Found by** a model.

**How it showed.** Under load, a rejection could say "A knob is being moved by hand", though nobody had touched one.

**Cause.** Knobs that answer late open a transition with the cause `hand`, and the sentence went by that cause alone.

**Fix.** It says that the knobs have not been answering.

**Test.** `tests/control/test_turns_by_hand.py::test_a_rejection_does_not_call_silent_knobs_moved_by_hand`, seen to fail without the fix. The first sighting left no script, so it may have had another cause.

**Cost.** None.
