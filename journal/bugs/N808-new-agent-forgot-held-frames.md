# N808: a new agent forgot what a gateway holds

**State.** Fixed.

**Found by.** A model that tested release 0.5.0.

**How it showed.** 582 held frames were missing in a `final` result, and were acknowledged later.

**Cause.** Each tenure began with no `unsaved_from`.

**Fix.** It begins with that of the stored watermark.

**Test.** `tests/control/test_silent_counters.py`. The tester's case passed on real processes, in one run.

**Cost.** None known.
