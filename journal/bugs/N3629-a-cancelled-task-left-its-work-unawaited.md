# N3629: a task that was cancelled before its first step left its work unawaited

**State.** Fixed.

**Found by.** CI, at the end of `tests/shots/test_many_tags.py`.

**How it showed.** "coroutine 'BestSetting.keep_searching' was never awaited", which fails a test. No result was affected.

**Cause.** `SpareTime.run` was given a coroutine, and awaited it only once its own task had started. A leader that ended just after its takeover cancelled that task before then. The ledger's three background features began in the same way.

**Fix.** `SpareTime.run` takes a function and calls it itself. The type checker refuses a coroutine there.

**Test.** `tests/ledger/test_spare_time.py::test_work_that_is_cancelled_before_its_first_step_is_never_made`.
