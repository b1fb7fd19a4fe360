# N1017: Bluesky began a tune after Stop

**State.** Fixed.

**Rank.** 1

**Found by** a model that tested the first fixes.

**How it showed.** A tune that waited behind a move began after an accepted Stop.

**Cause.** Unlike a move, it was dated only when its turn came.

**Fix.** It is dated in `set`.

**Test.** `tests/api/test_tune_command.py::test_a_tune_that_waits_its_turn_does_not_begin_after_a_stop`

**Cost.** `set` waits for one request to the API.
