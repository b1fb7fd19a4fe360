# N637: an open epoch's ratio of included frames can fall

**State.** Beyond fixing.

**Found by.** A model that checked the promise that coverage never decreases.

**How it showed.** `included` over `captured` of an open epoch falls. `hits`, `indexed` and the state `final` can go back, and lost frames stay in `included`.

**Why no fix is possible.** After 100 frames of 100, let the next be captured and never sent. The true ratio falls. To keep it up, a result must hide a
captured frame, or have understated the earlier ones. So counts rise, and a `fraction` is stated only over a fixed denominator: for each second, and for a
closed epoch. Likewise a late frame must count, which reopens `final`, and a dispute must take a hit back. Taking a lost frame out of `included` would itself
lower coverage.

**Test.** `tests/ledger/test_running_coverage.py` has the expected failure. `tests/ledger/hutch.py` checks at every commit that no stated coverage falls.
