# N637: included over captured can fall in an open epoch

**State.** Beyond fixing.

**Found by.** A model that listed the known bugs of release 0.5.0.

**How it showed.** A client that divides the two counts of an open epoch sees the ratio fall.

**Why no fix is possible.** A frame that is captured and lost raises only the denominator, so every honest running ratio falls. The product gives
ratios only over fixed denominators, and neither count falls. `hits`, `indexed` and `final` go back only when a later record shows them wrong.

**Test.** `tests/ledger/test_missing.py`, `test_included_over_captured_never_falls_in_an_open_epoch`, an expected failure.
