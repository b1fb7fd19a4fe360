# N1039-N1040: a move was blamed for a shutter or an unwatched jet

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** Without a monitor, a shutter that closed at an idle move gave "Worse: no jet". So did a jet that had stopped 25 s before
the move, while the beam was off.

**Cause.** The fix of N668 took dark frames for beam, and passed over time without beam.

**Fix.** That fix is undone.

**Test.** None of its own, since the rule is gone. A new fix of N668 must test both.

**Cost.** N668 is open again.
