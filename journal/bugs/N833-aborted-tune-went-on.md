# N833: aborted tune went on

**State.** Fixed.

**Found by** a model that tested 0.5.0.

**How it showed.** After `RunEngine.abort()`, a tune went on while the plan's cleanup waited behind it.

**Cause.** `AbortWatch` knew only of knobs.

**Fix.** It also ends the plan's tune.

**Test.** `tests/api/test_scan_moves.py::test_an_abort_ends_a_tune_before_the_plans_cleanup`

**Cost.** None known.
