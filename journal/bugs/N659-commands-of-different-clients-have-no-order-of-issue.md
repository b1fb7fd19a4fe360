# N659: Commands of different clients have no order of issue

**State.** Beyond fixing.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** Issue order holds only for commands that name `after`. After a needless stop, a plain HTTP move without `decisions` is
refused in that epoch.

**Cause.** Clients share no clock, and such a move that lay in a paused API has the bytes of a new one.

**Fix.** None is possible. A timer of 5 s let a move follow a stop, and was undone.

**Test.** None can demand both.

**Cost.** None.

The argument was checked by reading, with no new run.
