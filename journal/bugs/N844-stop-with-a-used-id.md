# N844: stop with a used id

**State.** Fixed.

**Found by** a model that tested 0.5.0.

**How it showed.** A Stop that was rejected as `id_reused` left a tune running.

**Cause.** Only a logged command took the permit.

**Fix.** That rejection takes it too.

**Test.** `tests/api/test_tune_endings.py::test_a_stop_with_a_used_id_ends_it`

**Cost.** None known.
