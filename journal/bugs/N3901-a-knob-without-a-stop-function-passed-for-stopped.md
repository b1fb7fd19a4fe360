# N3901: a knob without a stop function passed for stopped

**State.** Fixed.

**Rank.** 3

**Found by.** A model that compared the README's promise of a stop with the code. It was not run on real processes.

**How it showed.** A stop during a move of a knob with only two functions was answered as done, and the knob went on.

**Cause.** The third function's default did nothing.

**Fix.** While such a knob's move is under way, the stop halts the other knobs, and then fails with the knob's name.

**Test.** `test_a_stop_is_refused_while_a_knob_that_cannot_be_stopped_is_moving` in `tests/adapters/test_source.py`.

**Cost.** None.
