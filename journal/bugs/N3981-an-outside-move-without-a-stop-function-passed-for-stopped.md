# N3981: an outside move of a knob without a stop function passed for stopped

**State.** Fixed.

**Rank.** 3

**Found by.** A model that tested the fix of [N3901](N3901-a-knob-without-a-stop-function-passed-for-stopped.md).

**How it showed.** Such a knob had been started outside beamloop. A stop ended as `settled`, with no failure.

**Cause.** Only a running `set` counted as a motion.

**Fix.** So does a position that has changed in the last 0.3 s.

**Test.** `test_a_stop_is_refused_while_somebody_else_moves_a_knob_that_cannot_be_stopped` in `tests/adapters/test_source.py`.

**Cost.** A stop also fails in the 0.3 s after such a knob has come to rest. A motion whose position shows no change for that long is missed.
