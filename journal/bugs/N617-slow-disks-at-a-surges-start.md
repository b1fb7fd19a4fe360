# N617: results are stale as a surge begins on slow disks

**State.** Open.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** At 30 times the disks' rate, results are stale for the first seconds.

**Cause.** A sync waits for the pixels before it.

**Fix.** None was tried, beyond those of N616 and N620.

**Test.** `tests/edge/test_slow_disks.py`, `test_results_are_fresh_from_the_start_of_a_surge_on_slow_disks` is expected to fail.

**Cost.** None.
