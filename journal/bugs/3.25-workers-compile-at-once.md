# 25 workers compiled one kernel at once

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** One machine of 16 was not ready after four minutes.

**Cause.** Waiters gave up after 30 s, in case the holder was paused. On a busy machine a compilation takes longer.

**Fix.** The holder touches the lock file, and the 30 s count from the last touch.

**Test.** `tests/science/test_turns_to_compile.py`. It was not rerun on 16 machines.

**Cost.** None.
