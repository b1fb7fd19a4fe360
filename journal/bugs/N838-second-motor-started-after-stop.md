# N838: second motor started after stop

**State.** Fixed.

**Found by** a model that tested 0.5.0.

**How it showed.** The second motor of a Bluesky `mv` started after an accepted Stop.

**Cause.** A waiting move read `decisions` only when its turn came.

**Fix.** A move that has to wait is dated in `set`.

**Test.** `tests/api/test_scan_moves.py::test_a_waiting_move_is_dated_before_a_stop_that_comes_meanwhile`

**Cost.** Such a `set` waits for one request to the API.
