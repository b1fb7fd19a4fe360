# N2022: indexing workers starved the ledger

**State.** Fixed.

**Found by.** A model that tested the product under load.

**How it showed.** Seven workers of 16 slots shared four cores with the hutch, and 95% of the hits did not index. Results turned stale.

**Cause.** Every slot is a thread at the ledger's priority, and a hit that fails costs twenty times as much as one that indexes.

**Fix.** A worker runs at a niceness of 15.

**Test.** `test_a_worker_runs_behind_the_other_roles` in `tests/deploy/test_process.py` checks only the niceness. The drill above was run once after the fix, on four
cores of a busy host. Results were fresh for 95.0% of the time, which is just its limit.

**Cost.** On a machine that other roles fill, indexing gets next to no time. The ledger's own sample still gives a verdict.

**Rank.** 2
